# A hold is taken that no list can carry

**Found by** an independent check of several shores.

**How it showed.** Shore started with a failing signer. `hold` exited with 0, and the boat in range never heard of it.

**Cause.** Holds travel in signed lists, and `hold` did not ask whether shore could sign one. `logs`, and a shore that
lacks the key, had the same fault.

**Fix.** Unless this shore or the leader can sign lists, the order asks the signer for the warrant, waits for it as a
stage would, and is refused with the signer's reason.

**Tests.** `a_hold_is_refused_while_no_list_can_carry_it`, in `parts`.

**Cost.** A hold cannot be left with a shore for when its signer recovers.
