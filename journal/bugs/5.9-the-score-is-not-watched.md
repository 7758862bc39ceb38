# With `--metric`, the score could go unwatched

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** A rollout was begun just before the first scores came. It completed with every boat at 0.10.

**Cause.** The command left the score out of the plan if no report had one at that moment.

**Fix.** The score is always signed, also for a stored plan that lacks it and has room. Beside other metrics it is
optional for each boat that has given none, before the stage or since.

**Tests.** `a_score_is_judged_wherever_boats_give_it`, in `verdict`, `healthy_must_be_shown`.
`a_plan_that_names_no_drop_still_watches_the_score`, in `parts`.

**Cost.** A fleet with no score can name three metrics, as the manual says, and not four. Its boats on 0.2.0 complain of
the missing score in their diagnosis, which holds nothing up.
