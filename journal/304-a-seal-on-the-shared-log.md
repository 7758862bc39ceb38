# 304. A seal on the shared log

## The problem

A shore that had missed a pause signed 100% on a [refilled etcd](bugs/12.6-a-refilled-etcd-forgets-a-pause.md), and on one that was [forced from one member](bugs/12.7-a-forced-etcd-forgets-a-pause.md). The second log looks whole.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Wait for the other shores after every start. | One dead shore and one restart would stop all releases, with etcd sound. |
| Compare the number of etcd's members with the config. | The sign is gone once the operator has added them again. |
| Enter a pause on refilling. | It misses the forced cluster, and guards no version number. |
| **Write the members' IDs in the log.** | Chosen. |

A seal names the members, and follows a batch in bytes that 0.2.0 ignores. An order needs most members, so none is lost while most of the named ones remain. A member that is added again has another ID.
The log is in doubt if half or more are gone, if a running shore has seen it shrink, or if it has no seal and was filled by a shore that had shared one before. A new seal ends the doubt, once every configured shore has merged or the operator has vouched.
All of this but the shrinking is read from the log, so a restart changes nothing.

The wait for tokens of [281](281-when-a-token-is-trusted.md) uses the same list of shores that have merged. It still needs only most, since it also bars rollbacks by the API.

Rollouts wait, with no entry, and go on by themselves. The alert is `shore`, for each shore that is missing. A new kind of alert would be an entry that 0.2.0 cannot read.

A throwaway script ran one upgraded shore beside two on 0.2.0, through releases at both kinds and a refill. The doubt began and ended as it should, and the audit logs stayed equal.

## What it uncovered

`a_rollout_outlives_the_disks_of_two_shores` then failed: the surviving shore ran for a minute, and never counted as merged. We suspected the count, but the history showed that its entries had never reached the others.
The rig killed the last member before forcing it. In a trial with etcd alone, a member that was added afterwards lacked the last write in two runs of two, while the forced one had it. After a clean stop they agreed in both runs.
So the shores had two logs, and the refusal was right. [16.27](bugs/16.27-an-etcd-that-is-forced-after-a-kill.md) has the fix.

## What is left

- A shore on 0.2.0 heeds no seal.
- A refill by the first shore looks like its first filling if it holds no entry that was shared, or only orders that 0.2.0 took.
- A member on an old disk keeps its ID. If it forms a majority with one that missed an order, only a shore that has that order notices.
