# 21.38: a rotation replaces a track's outside key with a key in a file

This bug is open, and no fix was attempted.

**Found by** an independent check of key rotation.

**How it showed.** A track's key was behind a signer, and its key file, which has no secret, had been moved out of the
fleet's folder. `rotate root release` replaced it with a key in a file, and named that file. The runbook says that a key
kept outside Driftnet stays.

**Cause,** from reading the code. `crates/driftnet/src/commands/amend.rs` takes a key whose file it does not find for a
key in a file.

**Did a recent fix cause it?** Yes, the fix of 21.6. 0.2.0 replaces no track's key in this way, so the steps were not
run on it.

**What a fix might be.** `rotate` could stop and ask what to do with a track's key that it cannot find. Keeping such a
key silently could bring 21.6 back.

**Test.** `a_tracks_outside_key_is_replaced_by_a_file`, in `verify/open-bugs/test_withdrawals.py`, is expected to fail,
and is marked as slow.
