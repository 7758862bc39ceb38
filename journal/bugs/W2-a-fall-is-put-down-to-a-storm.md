# W2: a deep fall is put down to a storm that the canaries do not feel

**Seen.** By an independent check, with shore alone. The canaries' baselines were 0.70, as after a storm at signing, and they scored 0.95. At 100%, all the other 191 boats fell from
0.95 to 0.50. Shore alerted, and recalled nothing in half an hour. It recalls at 0.44.

**Cause.** `has_come_down_to` excuses a fall to as far below the canaries' baseline as the boat was above it, and never asks whether the canaries are low now. Until it was widened for
boats that differ, falls to 0.50 and 0.60 were recalled for.

**Fix.** The excuse ends if the canaries show fair weather. A canary with a storm's baseline has no news when the storm returns, so shore asks them, 100 s into the accusation, when all of a reported score is newer than it. They must score as well as they
ever have and as the accusers used to, and further above the accusers than boats differ. It takes all three, since canaries may always score more than the rest.

**Tests.** `a_fall_is_not_put_down_to_a_storm_that_the_canaries_do_not_feel`, `nor_is_one_recalled_for_while_the_canaries_scores_are_older_than_it`, and the table's rows for storms that return.

**Cost.** Such a recall took four minutes on real daemons: two to ask the canaries, and two that follow any storm. It alerts meanwhile.

**An independent check** played storms that ease and return, with canaries that are heard and unheard. This rule held, and the excuse that it limits did not: [I3](I3-a-storm-that-eases-and-returns.md).
