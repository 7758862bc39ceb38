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

**A third check** found that a holdback which had been resumed was paused again once a newer rollout replaced its own, since a resume was remembered only if no rollout was under way.
Every resume since the restore now counts: `nor_that_of_one_which_was_resumed_and_then_replaced`.
It also found that a narrower rollout, which the backup had as complete, passed for the end of the later one. Only an ending at 100% now does:
`a_narrower_rollout_that_the_backup_has_as_complete_saves_no_holdback_from_that`.
And a version was paused in the log once 64 newer releases had pushed out what shore knew of it: `nor_that_of_one_which_newer_releases_have_crowded_out`.
