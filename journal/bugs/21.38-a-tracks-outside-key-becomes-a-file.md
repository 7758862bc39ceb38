# 21.38: a rotation replaces a track's outside key with a key in a file

**Found by** an independent check of key rotation.

**How it showed.** A track's key was behind a signer, and its key file, which has no secret, had been moved out of the
fleet's folder. `rotate root release` replaced it with a key in a file, and named that file. The runbook says that a key
kept outside Driftnet stays.

**Cause,** from reading the code. `crates/driftnet/src/commands/amend.rs` takes a key whose file it does not find for a
key in a file.

**Did a recent fix cause it?** Yes, the fix of 21.6. 0.2.0 replaces no track's key in this way, so the steps were not
run on it.

**Fix.** Whenever the fleet's folder takes on an outside key, it also gets a small file, `outside-` and the key's fingerprint,
which stays when the key's file is handed on. We did not make `rotate` stop at every key that it cannot find. Tracks' keys
often go to their publishers, and the rotation after a theft would then be refused.

**Test.** `a_tracks_outside_key_stays_though_its_file_has_moved`, in `daemons`. It fails without the fix.

**What is left.** 0.2.0 wrote no such file. Once the key's own file has gone, its folder is the same for an outside key as for
one whose secret was there, so no rule can tell them apart. To keep both would bring 21.6 back.
`a_tracks_outside_key_is_replaced_by_a_file`, in `verify/open-bugs`, is expected to fail.
