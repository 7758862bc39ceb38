# 13.41: a restore was retracted on the word of a stale shore

**Found by** an independent check of several shores.

**Seen.** A shore that had missed a revocation and a pause refilled an empty etcd. Another was then restored from a
backup. The rollout ran on, and the revoked token worked.

**Cause.** The fix for [13.3](13.3-a-followers-empty-disk-pauses-the-rollout.md) took any complete log for one that had
never been lost.

**Fix.** A shore retracts its restore if the log shows that it [had joined](10.41-a-fleet-forgets-who-has-joined.md)
before, and the log is [not in doubt](../340-the-shores-word.md).

**Not chosen.** Believing a log that most shores have joined. A stale shore and a new, empty one are a majority.

**Test.** `a_restore_stands_beside_a_log_that_a_stale_shore_has_refilled`.

**Cost.** A restored shore pauses the rollouts and suspends the tokens even if sound shores refilled the log while it
was away.
