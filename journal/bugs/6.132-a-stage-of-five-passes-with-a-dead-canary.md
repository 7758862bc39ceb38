# A stage of five passes with one dead canary

**Found by** [the audit of the old demands](../362-the-old-demands.md).

**How it showed.** One of five canaries died as the stage began. The other four were well, and the rollout went on to 25%.

**Cause.** One fallen boat does not hold up a stage of five, so that one captured boat cannot. Shore drew more boats only for
a stage in doubt.

**Fix.** If a stage of under nine is otherwise healthy, and a canary's neighbours have lost it, shore draws another in its
place and gives that its soak. A liar so gains one soak, and no more.

**Measured** with `driftnet-lab verdicts --past --seed 5001 --rollouts 150 --boats 12,30,100,200`. Among 12, 30 and 100 boats
no count changed. Among 200, the wrong verdicts stayed at 7 in 679 releases, and those that need a person rose from 9 to 11.
So these stories show a small cost and no gain.

**Test.** `a_stage_of_five_passes_only_once_five_boats_have_run_the_release`, in `parts`, which was an expected failure.

**What was left.** Four of five still passed if shore could not draw, as under a gate, or if the soak ended before the two minutes that
show a silence. Such a stage now [waits and alerts](30.5-a-stage-passes-on-one-boat.md), and
`a_gated_stage_of_five_is_not_healthy_with_a_dead_canary` is a plain test.
