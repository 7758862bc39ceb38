# A withdrawal that is imported away from the leader is never entered

**Found by** an independent check of several shores.

**How it showed.** A rotation that withdrew version 2 was imported at a follower, or on a boat. The audit log had no
word of the withdrawal, and `status` did not list the absent boat that still ran the version.

**Cause.** The leader looked for withdrawals once for each epoch, when the amendment arrived. The amendment came before
its entry, so that one look found nothing.

**Fix.** The memory of having looked is gone. Shore compares the log with the ledger at every review, and the entry
itself ends the duty.

**Tests.** `a_withdrawal_is_entered_though_its_rotation_came_before_its_entry`, in `parts`.

**Cost.** After a first rotation, each review reads the list of amendments.
