# A rollout that was stuck in its last stage could not be promoted

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** Shore said "you must decide", and the runbook said to promote. That was refused, since there was no
further stage.

**Cause.** `promote` could only sign a stage.

**Fix.** If the last stage alerts, `promote` completes the rollout, in the operator's name. Before an alert it is still
refused, so an order that was meant for the stage before cannot skip the last soak.

**Tests.** `promote_completes_a_rollout_only_once_its_last_stage_is_stuck`, in `parts`.

**Cost.** None.

**What is left.** The dashboard has no button for it.
