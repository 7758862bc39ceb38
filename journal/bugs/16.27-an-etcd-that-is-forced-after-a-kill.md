# 16.27: an etcd that is forced from a killed member stops the shores

**Found by** the rig, as [304](../304-a-seal-on-the-shared-log.md) tells. An independent check of the changed tests then found
that no test kept the fault. **It is open.**

**Seen.** Two of three shores lose their disks. The third's etcd member is killed, and a new cluster is forced from it. A minute
later that shore is lost too. The others refuse every stage, because etcd "has yet to get the orders of shore-east".
Six runs of eight failed so, on a busy machine, and in five of them two of the four boats never got the release. The rig's
checks found no broken promise in any.

**Cause.** By the trial in 304, the killed member has not noted that its last write was committed. Forcing leaves that write in
its keys and drops it from what new members get, so the shores read two logs. They do not notice, and do not mend it.

**What was tried.** The rig's operator stops the member cleanly, and the manual says to refill etcd if it was killed. Neither is
a fix, and no fix has been tried.

**Test.** It passes in some runs, so it cannot be an expected failure, and CI leaves it out. A run takes up to nine minutes:

    cargo test --workspace --test rig_runs_three_shores -- --ignored even_if_etcds_last_member_is_killed
