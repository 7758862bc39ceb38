# Z6: a restored shore confirms a rollback that has no effect

**Seen.** By an independent check, on real daemons. After the backup, version 2 was withdrawn, and another model was published and staged as 2. Shore was restored, and had met no boat. `rollback 2` exited 0, with the usual
warning that no station had it yet. Shore then met a boat. The audit log said that 2 was rolled back, the boat went on running 2, and nothing alerted.

**Cause.** Shore signed the rollback of the only version 2 that it knew, the withdrawn one. Nothing notices when a live release with that number arrives.

**Fix.** The operator rolls back a number. If a live release with that number comes from the boats before a restored shore has caught up, shore signs its rollback too, and counts as behind until it has.
Without the rollout key of that epoch it alerts, as always, and signs once it has the key.

**Test.** `a_withdrawal_counts_as_a_recall::a_restored_shore_that_knows_only_the_withdrawn_one_confirms_no_rollback_in_vain`.

**Cost.** An operator who meant only the withdrawn release loses its successor too. The second rollback is audited as shore's, and so notified.

**An independent check** brought the successor by hand, and found [O14](O14-an-export-at-a-restored-shore.md).
