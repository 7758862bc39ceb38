# 12.6: a refilled etcd forgets a pause

**Found by** an independent check of etcd's faults.

**Seen.** A shore that had missed a pause started first on an empty etcd, and signed 100%.

**Cause.** Any shore with some history called its own filling complete.

**Fix.** A refilled log is [in doubt](../304-a-seal-on-the-shared-log.md) until every shore has merged.

**Tests.** `a_log_that_may_have_lost_a_pause_waits_for_every_shore` and `or_for_the_operator`.

**Cost.** After a refill, a dead shore stops stages and releases until it is replaced, or someone vouches.
