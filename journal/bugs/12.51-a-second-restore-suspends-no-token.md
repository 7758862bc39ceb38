# After an earlier restore, a later one suspends no token

**Found by** an independent check of restored and replaced shores, on real daemons.

**How it showed.** The log had had a restore. One shore was off for a revocation, and `token revoke` had named it. The other two
and etcd were lost, and came back empty or from an older backup. The revoked admin token then worked.

**Cause,** from the code. The new restore opens a low term, so its entry sorts before the token's, and suspends only earlier tokens.

**No fix has landed.** The entry by which the two runs rejoin could suspend the tokens if either has a restore.

**Test.** None yet.
