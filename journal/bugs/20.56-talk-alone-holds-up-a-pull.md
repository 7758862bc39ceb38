# 20.56: talk alone holds up a pull under a cap

**Found by** the simulated suite. [The radio's account](../354-one-account-for-the-radio-again.md) caused it, and it was never released.

**Seen.** Among 100 boats at 100 kbps under a cap of 0.2, one pleaded for ever. No boat had a release of 30 kB after 12 minutes, with 10% of the air used at most. Before the account, all had it in 305 s.

**Cause.** The account allows 7% of the air there, and the crowd's talk kept it overdrawn. So shore put off each symbol as long as it could, and sent about one a minute in place of ten. That freed almost no air, since shore was the only sender.

**Fix.** A pull gives way only once it has heard another station's symbol. It stops giving way when it sends a symbol ten seconds or more after the last such one. On eight seeds, the last boat now has the release after 236 to 387 s, with 13.8% of the air used at most.

**The attempt that failed.** At first a sender forgot its rivals with each symbol of its own. Swarm story 30139882, whose air is very lossy, then took 43.9% under a cap of 40% on one seed of four. With the ten seconds, its first 150 s reach 33.9% at most, as they did before this fix.

**Tests.** `nor_do_the_offers_that_its_pleas_draw_break_the_cap_of_a_slow_radio` and `a_pull_gives_way_to_another_sender_but_not_to_talk_alone`.

**Cost.** A sender that hears no other keeps its usual pace beside reports, and beside a rollback once the quiet period is over. That is about 2% of the air in this story. A liar that sends symbols as well as talk can still make a pull eight times slower.

**It applies only while talk alone overdraws the account.** At first it applied to any sender with no rival, even one whose own symbols had
overdrawn the account. The saved story 1001352, at 800 kbps, then did not settle. For a while we limited the fix to caps of up to 700 kbps, a
threshold that was chosen only to lie between the two stories. On seven other seeds that story settles with the threshold or without, so it had failed mostly by its dice.
A second bucket, which is charged for everything but symbols, now asks the real question, and the threshold is gone.
`the_only_sender_gives_way_to_its_own_symbols_under_any_cap` shows the difference.
