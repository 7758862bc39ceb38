# 21.31: a rolled-back version runs again, with the same number and bytes

This bug is open, and no fix was attempted.

**Found by** an independent check of key rotation.

**How it showed.** Version 2 was signed away from shore and imported after a rotation's export, which the runbook
advises against. It ran and was rolled back, and the rotation was then imported without a question. With the new release
key in another folder, `publish` signed the same bytes as version 2 again, unasked. Once that was staged, the boat that
had seen the rollback ran it. Shore and its list of releases were intact.

**Cause,** from reading the code. With `--records`, `crates/driftnet/src/commands/publish.rs` skips shore's list, and
`import` adds no line to it.

**Did a recent fix cause it?** No. 0.2.0 does the same, and the fix of 21.1 misses this path.

**What a fix might be.** `import` could add every release that it takes to shore's list.

**Test.** `an_offline_release_after_the_export_frees_its_number`, in `verify/open-bugs/test_withdrawals.py`, is expected
to fail, and is marked as slow. It ends at the unasked signing.
