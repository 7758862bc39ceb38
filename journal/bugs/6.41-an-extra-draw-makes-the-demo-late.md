# An extra draw makes the demo's first rollout late (open)

**Found by** CI, on the new dice of [6.40](6.40-one-power-cut-delays-a-switch.md).

**How it shows.** The demo publishes its second release at 85 s. On seed 8 the first rollout is then in its last stage, and is
never called complete. The fleet still ends on the right version. On the earlier dice, seed 12 did the same.

**Cause.** A soak of 5 s has few samples. Noise spoilt two or three of five tosses, so shore drew more boats, which cost 31 s.
Two seeds of 24 have such a draw, and one of them is late.

**Tried.** Counting a stage's lateness by shore's clock, and not by the boats' last reports, changed none of the 24.
The demo should wait for the rollout's end, but scenarios have no such trigger.

**Tests.** `even_if_shore_draws_more_boats`, in `sim`, keeps the old demand and is expected to fail. The test beside it plays
16 seeds for 8, and lets one be late if it had an extra draw. So it is looser for a single run.
