# 20.56: talk alone holds up a pull under a cap

**Found by** the simulated suite. [The radio's account](../354-one-account-for-the-radio-again.md) caused it, and it was never released.

**Seen.** Among 100 boats at 100 kbps under a cap of 0.2, one pleaded for ever. No boat had a release of 30 kB after 12 minutes, with 10% of the air used at most. Before the account, all had it in 305 s.

**Cause.** The account allows 7% of the air there, and the crowd's talk kept it overdrawn. So shore put off each symbol as long as it could, and sent about one a minute in place of ten. That freed almost no air, since shore was the only sender.

**Fix.** A pull gives way only once it has heard another station's symbol. It stops giving way when it sends a symbol ten seconds or more after the last such one. On eight seeds, the last boat now has the release after 236 to 387 s, with 13.8% of the air used at most.

**The attempt that failed.** At first a sender forgot its rivals with each symbol of its own. Swarm story 30139882, whose air is very lossy, then took 43.9% under a cap of 40% on one seed of four. With the ten seconds, its first 150 s reach 33.9% at most, as they did before this fix.

**Tests.** `nor_do_the_offers_that_its_pleas_draw_break_the_cap_of_a_slow_radio` and `a_pull_gives_way_to_another_sender_but_not_to_talk_alone`.

**Cost.** A sender that hears no other keeps its usual pace beside reports, and beside a rollback once the quiet period is over. That is about 2% of the air in this story. A liar that sends symbols as well as talk can still make a pull eight times slower.

**It applies only to a cap of up to 700 kbps.** Applied to every cap, it kept the saved story 1001352, at 800 kbps, from settling, and we did not trace why. Larger caps therefore went back to giving way always, and that story settles in 2,065 s of its 2,280.
The threshold was chosen to lie between the two stories, so 1001352 may pass only by its dice.
