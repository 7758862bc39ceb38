# 4.7: a program that crashes after its trial is tried for ever

**Found by** an independent check of upgrades.

**Seen.** A program that died 14 s after each start passed trial after trial.

**Cause.** A passed trial cleared the attempts.

**Fix.** Only a steady run clears them.

**Tests.** `a_slot_that_crashes_soon_after_each_trial_gets_three`.

**Cost.** None.

**What is left.** It needs the new package.
