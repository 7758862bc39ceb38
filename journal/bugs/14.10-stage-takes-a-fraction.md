# 14.10: `stage --percent 0.25` is taken

**Seen.** By an independent check of the connectors.

**Cause.** `stage` read the share without the check that `rollout` makes.

**Fix.** The number inside a share is private, so only that check yields it.

**Test.** `a_stage_that_looks_like_a_fraction_is_refused_by_the_command_and_by_the_route`.

**Cost.** A script that means a quarter of a percent must write `0.25%`.
