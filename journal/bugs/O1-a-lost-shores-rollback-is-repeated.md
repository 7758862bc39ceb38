# O1: a restored shore rolls back a release that nobody named

**Seen.** By an independent check of [Z6's fix](Z6-a-rollback-of-the-wrong-release.md), on real daemons. Version 2 was rolled back and withdrawn, and another model was imported on a boat as 2. Shore was restored from an older backup,
and its old second place was linked in afterwards. Shore rolled the new version 2 back. The other way round, the lost shore's entry for publishing the new one cancelled a rollback that the restored shore owed.

**Cause.** "Since the restore" went by serial numbers, and a lost shore's run beside the new one's.

**Fix.** An entry counts as written after a restore only if it [names that restore](V2-an-earlier-restore-hides-a-later.md).

**Tests.** In `a_withdrawal_counts_as_a_recall`: `a_lost_shores_rollback_is_not_repeated_for_the_successor` and `nor_do_its_entries_cancel_the_restored_shores_own`. **Cost.** None.

**An independent check** took the fix out, and saw the first test fail. The second fails, by reading, only with the whole of the old rule. It found [O14](O14-an-export-at-a-restored-shore.md).
