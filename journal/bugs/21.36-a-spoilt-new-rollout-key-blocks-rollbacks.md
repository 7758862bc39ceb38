# 21.36: a spoilt copy of the new rollout key leaves shore unable to roll back

This bug is open, and no fix was attempted.

**Found by** an independent check of key rotation.

**How it showed.** The rollout key was rotated, and shore's copy of the new key was cut short. The runbook's restart and
`import` both succeeded, and `rollback` then failed. The start logged a warning, but the alert came only once the
rotation could not be undone.

**Cause,** from reading the code. `crates/driftnet/src/identity.rs` passes over an unreadable key if it can read
another, and `import` does not check that shore has the next key.

**Did a recent fix cause it?** Yes. It is the stated cost of the fix of 21.8. 0.2.0 refuses to start, which stops the
operator before the import.

**What a fix might be.** `import` could refuse a rotation that takes from shore the only rollout key that it can use,
unless the operator confirms it.

**Test.** `a_spoilt_new_rollout_key_blocks_rollbacks`, in `verify/open-bugs/test_withdrawals.py`, is expected to fail,
and is marked as slow.
