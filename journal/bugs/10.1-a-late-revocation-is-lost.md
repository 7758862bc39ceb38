# 10.1: a revocation at a cut-off shore was lost

**Found by** an independent check of several shores on real etcd, and by a review of the design.

**Seen.** An admin token was revoked at a cut-off shore, while the others took 1,050 orders. After healing the others accepted the token, and after a restart so did that shore.
The entry of a rollback was dropped in the same way, so the shores' audit logs differed.

**Cause.** The entry kept its old serial number, and the others took anything before their first heading for archived. Only the leader checked that archiving loses nothing, so the shore itself archived the entry away.

**Fix.** [A late entry goes last](../280-a-late-entry-goes-last.md), and no shore archives what no snapshot sums up. That entry also has the attempt that failed.

**Tests.** `a_revocation_and_a_rollback_reach_every_log_though_the_others_have_archived_a_volume`, `a_volume_is_not_archived_before_a_snapshot_has_all_that_it_holds`,
`a_late_pause_of_shores_own_counts_unless_the_operator_has_steered_since` and `a_late_amendment_and_withdrawal_undo_nothing_that_was_ordered_under_the_new_keys`.

**Cost.** One more write to the shore's own disk for each entry that waits for no majority.
