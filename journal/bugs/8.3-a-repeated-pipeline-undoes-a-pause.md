# A pipeline that was run again ended a pause

**Found by** an independent check of the clients, on real daemons.

**How it showed.** An operator paused a rollout, so its job timed out. The job was run again, shore signed 100%, and the
job exited with 0 and no word of the pause.

**Cause.** Every beginning of a rollout cleared the pause, also the one that a restore makes.

**Fix.** A beginning [keeps the pause of its version](../310-a-pause-belongs-to-a-version.md). The command warns of
that, and so does the API, in its header.

**Tests.** `a_rollout_that_is_begun_again_takes_the_new_plan_and_stays_paused`, in `parts`,
`a_version_keeps_its_pause_and_its_rules`.

**Cost.** A rollout that shore has paused by itself needs `resume`, even after a new plan.

**What is left.** A shore on 0.2.0 reads the beginning as the end of the pause, so the fix holds only while an upgraded
shore leads. A pause that lies only in a second place that cannot be read is still outranked by a new beginning.
