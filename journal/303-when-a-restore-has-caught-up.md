# 303. When a restore has caught up

## The problem

A restore ended on [one hello](bugs/12.1-one-hello-ends-a-restore.md), on [a boat as old as the backup](bugs/12.5-a-stale-boat-ends-a-restore.md), or on [a log that the shore had filled itself](bugs/12.3-an-empty-etcd-ends-a-restore.md).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A neighbour with an equal digest. | That boat may have been away since the backup. |
| A report from every boat. | Some boat is always away. |
| Reports from most boats, ignoring the rest. | Shore would go on with word of a later version in its hand. |
| **An equal digest, reports from most boats, and none that names a later version.** | Chosen. A gateway that has sent all its records counts as an equal digest. |

Among several shores, one that kept its own records ends the restore once all have merged. Only that shore knows what it kept, so it writes the entry even if it is not in charge.

A captured boat can hold the restore up by naming a version that does not exist, and so can a fleet that is mostly away. `driftnet vouch` ends the wait, and the audit log has the name of whoever gave it.
It writes the entry `caught_up`, since a new kind of entry would pause the rollouts of a shore on 0.2.0.

## What is left

- A release that only a minority of boats heard, all of them away, is still unknown to shore. Reports name no stages, so only the digest vouches for those.
- This wait has no alert of its own. The status and the metric `may_be_old` show it, and every command that it stops says why.
- A shore whose folders are copied back by hand, with the release key's folder, still uses a number twice. If the copy is from before its first start, it is byte for byte a new fleet. The only remedy is to be told that a fleet is new,
  and that breaks every script which publishes before a boat is up. We considered noting the folder's inode, which misses that case and any snapshot, and built nothing.
- A shore with two empty places still does not start. To let it would break `shore_waits_while_neither_of_its_disks_is_mounted`, which guards a confirmed rollback. We did not attempt it.
