# An extra draw makes the demo's first rollout late

**Found by** CI, on the new dice of [6.40](6.40-one-power-cut-delays-a-switch.md).

**How it shows.** The demo publishes its second release at 85 s. On seed 8 the first rollout is then in its last stage, and is
never called complete. The fleet still ends on the right version. On the earlier dice, seed 12 did the same.

**Cause.** A soak of 5 s has few samples. Noise spoilt two or three of five tosses, so shore drew more boats, which cost 31 s.
Two seeds of 24 have such a draw, and one of them is late.

**Tried.** Counting a stage's lateness by shore's clock, and not by the boats' last reports, changed none of the 24.

**Fix.** Shore was right to draw, and the demo was wrong to go by the clock. Its second release waits for the first
rollout's end, with the scenarios' trigger `ended`.

**Test.** `a_good_rollout_is_complete_before_a_bad_one_begins_and_is_recalled_at_its_first_stage`, in `sim`, again excuses
no run. It plays seeds 1 to 24, which include the one that failed.

**Cost.** One demo in twelve is half a minute longer than the others.
