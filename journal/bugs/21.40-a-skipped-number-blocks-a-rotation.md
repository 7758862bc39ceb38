# 21.40: a skipped number makes `rotate` refuse shore's complete export

This bug is open, and no fix was attempted.

**Found by** an independent check of key rotation.

**How it showed.** Version 2 was withdrawn, so `publish` skipped its number. After 67 more releases, `rotate` refused
shore's export with "the records have no version 2". It demanded `--withdraw-forgotten`, which turns the real check off.

**Cause,** from reading the code. The search for missing versions in `crates/node/src/ledger/closing.rs` ignores
`has_withdrawn`.

**Did a recent fix cause it?** Yes. It most likely follows from the fix of 21.1, after which a withdrawn number is not
used again. 0.2.0 takes the export.

**What a fix might be.** That search could pass over the versions that the records show to be withdrawn.

**Test.** `a_skipped_number_blocks_a_later_rotation`, in `verify/open-bugs/test_withdrawals.py`, is expected to fail,
and is marked as slow.
