# W2: a deep fall is put down to a storm that the canaries do not feel (open)

**Seen.** By an independent check, with shore alone. The canaries' baselines were 0.70, as after a storm at signing, and they scored 0.95. At 100%, all the other 191 boats fell from
0.95 to 0.50. Shore alerted, and recalled nothing in half an hour. It recalls at 0.44.

**Cause.** `has_come_down_to` excuses a fall to as far below the canaries' baseline as the boat was above it, and never asks whether the canaries are low now. Until it was widened for
boats that differ, falls to 0.50 and 0.60 were recalled for.

**Why it is open.** The narrower rule recalled 6 good releases of 200 when a storm returned over boats that differ, and a recall cannot be undone. Asking for the canaries' present
scores may serve both. That has not been tried.

**Test.** `doubt_is_not_forgotten::a_fall_is_not_put_down_to_a_storm_that_the_canaries_do_not_feel` is expected to fail.

**Meanwhile.** If shore alerts at 100%, and the later boats score low while the canaries are well, roll the version back.
