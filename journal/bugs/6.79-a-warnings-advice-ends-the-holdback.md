# A warning's advice ends the holdback

**Found by** an independent check of rollouts, on real daemons.

**How it showed.** After a complete rollout, `rollout 2 --drop 0.01` advised `stage 2 --percent 100%` to apply the new rule.
That also took in the held-back boats.

**Cause.** The warning advised another stage of the same share whenever no wider one was planned.

**Fix.** While boats are held back it advises no command, and says that the rules apply when the holdback ends.

**Test.** `new_rules_come_with_no_advice_that_would_end_the_holdback`, in `daemons`. It fails without the fix.
