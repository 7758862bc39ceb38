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

**Still seen.** A liar that repeated the rollback twenty times a second was believed, and only the [short reminders](D2-a-rollback-put-off.md) bounded that, at about 10 s. No lot can end it, since a liar can send all that a true crowd would.

**A second independent check** considered counting only signed repeats. They are three times as long, and a liar that hears a true crowd can pass its repeats on. It was not built.

**Third fix.** A boat with over 25 rivals sends it eight times whatever it hears, in the [volleys](U2-a-capped-crowd-keeps-a-rollback.md) that a cap already had. A true crowd's frames collide, and a made-up one has none.
In a schedule each goes at the end of an open slot, so that a boat beside a hidden sender hears it, and the repeats in that slot are not drowned.

**Tests.** `nor_one_whose_liar_repeats_it_twenty_times_a_second_or_a_hundred` and `nor_while_a_schedule_fills_the_air`. The lab's `hops` lie now also repeats a rollback fifty times a second, agrees, and names its version.
With that in the first case, one seed of 300 took 13.9 s before the fix. After it, the worst of the first 100, which include that one, took 4.2 s. With a false clock, phase or claims as well, the worst of 120 runs took 3.3 s.

**Its cost.** A true crowd cannot be told from the liar, so it pays too: eight volleys for each rollback, each as long as 48 small frames at most. No format changed, and nothing changes under a cap or among 25 rivals or fewer.
`one_of_a_true_crowd_hardly_repeats_it` counts only the repeats by lot, so `beside_its_eight_volleys_and_what_trickle_sends` bounds every other frame that has the rollback.
Amid a release, the crowd of 240 took 5.3 s at worst on ten seeds, for 4.6. A relay as far from shore as its crowd of 300 gains: 1.1 s at worst on 15 seeds, for 5.6.

With `interference = 1.3` that relay at first lost: 8 seeds of 80 took over 10 s, for 3, since the volleys spoil its frames. So it also sends [between them](U2-a-capped-crowd-keeps-a-rollback.md#where-the-crowd-spoils-the-relays-frames),
as under a cap. The worst of those 80 then took 5.3 s, for 14.1. The other figures are from before that.
