# A restored shore ends the holdback of a paused rollout

**Found by** an independent check of backups and upgrades, on real daemons.

**How it showed.** A rollout began after the backup, reached its last stage, and was paused. The restored shore signed the
stage for the held boats by itself.

**Cause.** A restore pauses the rollouts in its log. But shore ends a holdback from the signed stage alone, and it had
learnt that stage from the boats.

**Fix.** A shore that has been restored pauses any holdback whose stage came from outside since then, unless the log has
a later word on that version's rollout. It does so before it steers, and `resume` ends the pause.

**Considered.** Pausing every version whose stage comes from outside would need no look at the ledger. But the next
`rollout` of such a version would then begin paused, though nothing could have gone on by itself.

**Test.** `a_restore_pauses_the_holdback_of_a_rollout_that_began_after_the_backup`.

**Cost.** Such a holdback needs a `resume` even if nobody had paused it.
