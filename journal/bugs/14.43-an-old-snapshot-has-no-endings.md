# An upgraded shore denies a complete rollout that 0.2.0 had archived

**Found by** an independent check of upgrades, backups and keys.

**How it showed.** `rollout 2 wait` exited with 1 after the upgrade, as it did before it.

**Cause.** The snapshots of 0.2.0 do not say how a rollout ended.

**Not fixed.** Only the archived files have it, and shore never reads those back into its state. It takes a thousand
later entries under 0.2.0, and the answer is a refusal.

**Test.** There is none.
