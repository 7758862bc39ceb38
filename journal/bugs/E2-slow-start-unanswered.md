# E2: under a cap, a listener that counted a crowd did not answer the slow start

**Seen.** 9 MB took 970 to 3,200 s, for 160 to 270, behind a crowd's only relay, after a crowd was switched off, and after a liar had made one up.

**Cause.** A listener answered with a chance of three in the crowd that it counted, whether or not that crowd heard the sender. So turn after turn was given up.

**Fix.** `tdma/answers.rs`. After each burst that no other boat is heard to answer, the lot is drawn among a quarter as many, and that is undone when many answer.
It rests on what is heard, and not on names.

**Tests.** The three `under_a_cap_` tests in `no_boat_waits_for_ever`, and a unit test. The three cases take 165 to 340 s.

**Cost.** A lone listener beside a crowd needs up to a turn to find that out, once for each sender.

**Not kept.** Drawing among the neighbours that are as far from shore. It passed the same cases, but a schedule holds a crowd's hellos back, so that count
falls to a few dozen while hundreds listen, and they would all answer.

**An independent check** had a liar flood `OnTime` or `Backlog` under made-up names for two minutes, beside the sender and then in a crowd of 60. It held: 335 to 440 s, for 300, and within the cap,
on one seed each. A liar that the listener hears and the sender does not, and that answers in the sender's name, would keep the lot wide. The lab cannot play that, so it was not tried.
