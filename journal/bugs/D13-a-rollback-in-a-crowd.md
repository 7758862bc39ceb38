# D13: a rollback was slow to pass a boat that counts a crowd

**How it showed.** While a release filled the channel, a rollback took up to 19 s to pass a boat that made up names, and 11 to 13 s to leave a true crowd by its one relay.

**Cause.** Each boat repeated it with a chance of five in its count of neighbours, even the only boat that the far side could hear.

**Fix.** The lot is drawn among the boats that are equally far from shore. A boat that does not hear its crowd repeat the rollback stops relying on it.

**Test.** `a_crowd_does_not_hold_up_a_rollback`. Beside the liar, the worst of 30 seeds now takes 2.3 s.

**Cost.** A neighbourhood that spans three distances from shore has up to three times as many repeats, for six seconds.

**What is left.** A liar that also claims its neighbour's distance, and repeats the rollback itself, is still believed. The [short reminders](D2-a-rollback-put-off.md) bound that.

**Not chosen.** Speaking until others are heard: 900 boats would begin together, and hear nothing but collisions.

**An independent check** played the liar's case at 30% loss on eight new seeds. It held, at 2.3 s or less. What is left takes a liar only ten repeats:
`nor_a_made_up_crowd_at_the_same_distance_whose_liar_repeats_it` is expected to fail.
