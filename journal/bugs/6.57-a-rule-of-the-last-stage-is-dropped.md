# A rule that is named in the last stage goes when the rollout completes

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** `rollout` named a latency in the last stage's soak. `stage` then ended the holdback, and found the
version healthy at ten times the latency.

**Cause.** No stage was signed with the rule, and `in_force` (`driftnet`, `commands/rules.rs`) drops it once the rollout
is complete.

**Fix.** None has been tried.

**Test.** The repository has none yet.
