# A restored shore ends the holdback of a paused rollout

**Found by** an independent check of backups and upgrades, on real daemons.

**How it showed.** A rollout began after the backup, reached its last stage, and was paused. The restored shore signed the
stage for the held boats by itself.

**Cause.** A restore pauses the rollouts in its log. But shore ends a holdback from the signed stage alone, and it had
learnt that stage from the boats.

**Fix.** A shore that has been restored pauses any holdback of whose rollout its state knows nothing: it is not under way,
paused or resumed, and did not end here. It does so before it steers, and `resume` ends the pause.

**Tried.** Our first fix searched the log's entries for a stage with no beginning. An independent check of the fixes broke it
both ways. Three restored shores enter no such stage, so the holdback still ended. And once a later rollout's beginning had
been archived, `promote` paused that rollout. The state has neither fault.

**Considered.** Pausing every version whose stage comes from outside would need no look at the ledger. But the next
`rollout` of such a version would then begin paused, though nothing could have gone on by itself.

**Tests.** `a_restore_pauses_the_holdback_of_a_rollout_that_began_after_the_backup`,
`even_if_its_stage_has_no_entry_after_the_restore` and `but_not_that_of_a_later_rollout_whose_beginning_is_archived`.

**Cost.** Such a holdback needs a `resume` even if nobody had paused it.
