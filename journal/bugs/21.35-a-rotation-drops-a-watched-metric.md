# 21.35: a rotation silently undoes a stage's health settings

This bug is open, and no fix was attempted.

**Found by** an independent check of key rotation.

**How it showed.** After a rotation's export, and so against the runbook, a stage was repeated with `--drop 0.04` and a
`--metric`. The rotation's `import` exited with 0 and gave no warning or alert. The drop was then 0.5 again, and the
metric was not watched.

**Cause,** from reading the code. The check for voided stages in `crates/driftnet/src/commands/carry.rs` compares
percentages and boats, but not health plans.

**Did a recent fix cause it?** No. 0.2.0 does the same, and the fix of 21.5 misses the plans.

**What a fix might be.** That check could compare the whole stage before and after the rotation, its health plan
included.

**Test.** `a_rotation_silently_drops_a_watched_metric`, in `verify/open-bugs/test_withdrawals.py`, is expected to fail,
and is marked as slow.
