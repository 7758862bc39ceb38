# 21.37: a discarded draft with the same number hides rolled-back bytes

This bug is open, and no fix was attempted.

**Found by** an independent check of key rotation.

**How it showed.** After a rotation's export, six drafts were signed with `--out` and thrown away, so the real release
had their number. It was rolled back, and the rotation was imported. `publish` then did not ask about the rolled-back
bytes.

**Cause,** from reading the code. `crates/driftnet/src/commands/introduced.rs` collects the list into a map by version,
so only the highest hash of each number is kept.

**Did a recent fix cause it?** No. 0.2.0 does not ask either, and the fix of 21.1 misses this case.

**What a fix might be.** `publish` could compare the bytes with every line of the list that has the number.

**Test.** `a_draft_with_the_same_number_hides_rolled_back_bytes`, in `verify/open-bugs/test_withdrawals.py`, is expected
to fail, and is marked as slow. It depends on the order of hashes, so it signs 30 drafts, and may still pass by chance.
