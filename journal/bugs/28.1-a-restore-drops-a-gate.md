# 28.1: a restored shore drops a gate, and its advice stages 100%

**Found by** an independent check of suspected faults on real daemons.

**Seen.** A rollout with `--gate` was begun after the backup. The restored shore had its stage and no rollout. `resume` failed and advised
`rollout 2`, which had lost the gate and staged 100% in the same second.

**Cause.** A signed stage does not say how its rollout goes on. A restore paused only the rollouts that the old log had, and the missing
settings were filled in with the least cautious values.

**Fix.** A restored shore enters a paused and gated rollout for the version on trial if it did not sign that version's newest stage, unless
the stage is a finished one of 100%. It does the same if the boats' [postscript](../810-a-postscript-beside-the-checkpoint.md) shows that
the log's plan was changed later. The alert `plan_lost` stands until the operator acts.

**What is left.** The plan itself is not recovered: its later stages and its holdback are the usual ones until the operator gives them
again. Boats on 0.4.0 cannot show that a plan in the backup was changed. That rollout is still paused, and `restore` says to check its plan.

**Why no more can be done.** With boats on 0.4.0, take two pasts: in one the plan was changed after the backup, and in the other some other
order was given, and neither has led to a stage. The backup is the same in both, and the boats hold the same records and a checkpoint that
names an entry which the backup lacks. So no shore can tell them apart, and it pauses in both. Newer boats could carry a whole plan, and not
only its name. But a plan can name thousands of boats, while a postscript must fit in one frame for all tracks. And a plan that came back could not be
acted on, since a later change may have reached no boat that shore has heard. The operator would still have to check it and resume, as now.

**Tests.** `a_stage_whose_plan_is_lost_waits_at_a_gate`, `a_plan_that_the_log_has_and_a_finished_stage_are_left_alone`, and the swarm's
`through_restores_and_rotations`.

**Cost.** A stage that was given by hand after the backup becomes a rollout too, since nothing tells the two apart.

**The drill of the manual** then failed: it gives the lost plan again with `rollout --stages`, and expects that to run. Such an order
now ends the pause and the gate that shore had only guessed, and no other. A bare `rollout` keeps the gate.
`the_operators_own_plan_ends_that_pause_and_no_other` shows it.
