# A rollout's labels are confirmed and ignored beside a stage that is being saved

**Found by** an independent check of rollouts, on real daemons.

**How it showed.** A plain `stage` and a `rollout --only gpu` came to a lone shore together. About once in 20 tries both
exited 0, and the rollout went to the whole fleet. An exclusion was lost in the same way.

**Cause.** The rollout was checked against a ledger that lacked the stage. Since [entry
344](../344-one-home-for-a-versions-settings.md), shore then dropped labels that differed from the first stage's, where it
used to pause.

**Fix.** A rollout waits for a stage that is being saved, whoever ordered that, and is checked afterwards. A rollout under
way also keeps its labels, so it pauses if a stage with other labels comes from elsewhere.

**What failed.** At first the rollout also waited for a stage of shore's own whose entry was not yet committed. A new plan
must void such a stage, and `nor_does_it_leave_after_an_abort_a_new_plan_or_a_restore` failed. The wait for shore's own
stage now begins at the commit.

**Tests.** `a_rollout_is_checked_against_a_stage_that_is_on_its_way_to_the_disk` and
`a_labelled_rollout_does_not_widen_an_unlabelled_stage_from_elsewhere`, in `parts`. Both fail without the fix.

**Cost.** If the disk hangs with a stage, `rollout` is refused as `stage` is. A version whose rollout has paused over its
labels must be published again.
