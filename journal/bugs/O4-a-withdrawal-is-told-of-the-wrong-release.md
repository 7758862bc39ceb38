# O4: two releases with one number confuse the `withdrawn` entry

**Seen.** By an independent check of [Z3's fix](Z3-a-withdrawal-is-no-recall.md), on real daemons, in three ways.

- Version 2 was rolled back and withdrawn. Its successor was staged, and then withdrawn at a boat. There was no entry, alert or notification.
- An earlier program had seen a withdrawal, and had rolled the successor out. After the upgrade shore wrote that version 2 was withdrawn, though the fleet ran it.
- The successor of a withdrawn version was rolled back. `status` and `wait` gave the withdrawal as the reason.

**Cause.** The entry was taken for the boundary between the two releases, and in two cases the first had none. In the third, nothing looked for it.

**Fix.** A rollback counts only if no amendment lies between it and the last stage. No entry is written once shore has staged the successor. A recall's reason is sought after the last withdrawal.

**Tests.** In `a_withdrawal_counts_as_a_recall`: `a_rollback_of_the_first_with_that_number_hides_no_withdrawal_of_the_second`, its sibling, `an_upgrade_does_not_call_a_staged_successor_withdrawn`
and `a_recall_of_its_successor_is_told_with_its_own_reason`. **Cost.** None.

**An independent check** took the fixes out, and saw a test of each of the three fail.
