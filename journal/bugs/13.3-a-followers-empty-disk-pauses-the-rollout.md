# 13.3: a follower's empty disk paused the rollout, and nobody was told

**Found by** an independent check of recorded histories.

**Seen.** A shore that did not lead was started with an empty `data/`. The rollout stayed paused at 50%, with no alert.

**Cause.** Such a shore counts as restored, and writes entries that pause every rollout. It shared them, although etcd had every order. A restored backup did the same.

**Fix.** When a shore first reads a complete shared log that lacks its restore, it retracts those entries and removes them from its disk. If the log is empty, it shares them as before.

**Not chosen.** Writing no such entries at one of several shores. Nothing would then pause a rollout, or suspend the tokens, if etcd was lost too.

**Test.** `a_restore_pauses_rollouts_and_suspends_tokens_only_if_the_shared_log_is_lost_too`.

**Cost.** The audit log does not say that such a shore was restored, just as it does not for one that was replaced.
