# A repeated `rollout` tells the first that it was replaced

**Found by** an independent check of rollouts, on real daemons.

**How it showed.** An earlier stage had excluded a boat. The same `rollout --wait` was given again in the last stage, and
the first one exited 5.

**Cause.** Shore compared the plans that it had derived from the two orders ([entry
344](../344-one-home-for-a-versions-settings.md)). The later plan lacked the exclusion, which was used up.

**Fix.** An order that adds nothing to what is named for the version is no new plan.

**Test.** `a_rollout_that_names_nothing_new_replaces_no_plan`, in `parts`. It fails without the fix.
