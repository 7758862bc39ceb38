# A pause in the last stage was forgotten

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** The operator paused just after 100% was signed. Shore called the rollout complete, and later staged
the held-back boats.

**Cause.** The pause was a field of the rollout, and went with it. The end of a holdback looked at no pause, so a newer
rollout ended the holdback of a paused version too.

**Fix.** [A pause belongs to a version](../310-a-pause-belongs-to-a-version.md). Shore neither completes a paused
rollout, nor ends the holdback of a paused version.

**Tests.** `a_pause_in_the_last_stage_holds_the_rollout_and_its_holdback` and
`a_newer_rollout_goes_on_beside_a_pause_and_does_not_end_it`, in `parts`, `a_version_keeps_its_pause_and_its_rules`.

**Cost.** `rollout --wait` waits for `resume` in the last stage, as in any other.
