# 21.32: a rotation erases a rollback that was given after its export

This bug is open, and no fix was attempted.

**Found by** an independent check of key rotation.

**How it showed.** Version 2 was unstaged in the export, and `rotate` was given `--withdraw unstaged`. The version was
rolled back before the rotation's import, as the runbook allows. Its bytes were then signed unasked as version 3, and
ran once staged. In one run, a boat's rollback that was imported after the rotation had the same outcome.

**Cause,** from reading the code. `crates/node/src/ledger/closing.rs` leaves no mark of the recall, and
`crates/driftnet/src/commands/introduced.rs` ignores the list's line because the number has a mark already.

**Did a recent fix cause it?** No. 0.2.0 signs the bytes again as version 2, and the fix of 21.1 misses this order of
events.

**What a fix might be.** A station could keep a mark of each recall that a withdrawal drops, or that arrives for a
withdrawn version, for `publish` to read.

**Test.** `a_rollback_after_the_export_is_erased`, in `verify/open-bugs/test_withdrawals.py`, is expected to fail, and
is marked as slow. It ends at the unasked signing.
