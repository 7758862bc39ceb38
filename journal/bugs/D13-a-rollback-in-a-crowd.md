# D13: a rollback was slow to pass a boat that counts a crowd

**How it showed.** While a release filled the channel, a rollback took up to 19 s to pass a boat that made up names, and 11 to 13 s to leave a true crowd by its one relay.

**Cause.** Each boat repeated it with a chance of five in its count of neighbours, even the only boat that the far side could hear.

**Fix.** The lot is drawn among the boats that are equally far from shore. A boat that does not hear its crowd repeat the rollback stops relying on it.

**Test.** `a_crowd_does_not_hold_up_a_rollback`. Beside the liar, the worst of 30 seeds now takes 2.3 s.

**Cost.** A neighbourhood that spans three distances from shore has up to three times as many repeats, for six seconds.

**Not chosen.** Speaking until others are heard: 900 boats would begin together, and hear nothing but collisions.

**An independent check** played the liar's case at 30% loss on eight new seeds. It held, at 2.3 s or less. But a liar that also claimed its neighbour's distance needed only ten repeats to pass for a crowd.

**Second fix.** A crowd must go on being heard: one repeat for each period, which is a fifth of what a true one makes. `nor_a_made_up_crowd_at_the_same_distance_whose_liar_repeats_it` now passes.
The liar's first case takes 1.6 s at worst on twelve seeds. The first fix also caused [X1](X1-a-whole-crowd-repeats-a-rollback.md).

**What is left.** A liar that repeats the rollback twenty times a second is still believed, and the [short reminders](D2-a-rollback-put-off.md) bound that at about 10 s. `nor_one_whose_liar_repeats_it_twenty_times_a_second` is expected to fail.
No rule about unsigned frames can end it: a liar can send all that a true crowd would, and 900 boats that each repeated it eight times would fill the air.

**A second independent check** considered counting only signed repeats. They are three times as long, and a liar that hears a true crowd can pass its repeats on. It was not built.
