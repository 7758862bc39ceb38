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

Among several shores, one that kept its own records at first ended the restore too. [340](340-the-shores-word.md) says why that was wrong.

A captured boat can hold the restore up by naming a version that does not exist, and so can a fleet that is mostly away. `driftnet vouch` ends the wait, and the audit log has the name of whoever gave it.
It writes the entry `caught_up`, since a new kind of entry would pause the rollouts of a shore on 0.2.0.

## What is left

- A release that only a minority of boats heard, all of them away, is still unknown to shore. Reports name no stages, so only the digest vouches for those.
- This wait has no alert of its own. The status and the metric `may_be_old` show it, and every command that it stops says why.
- [341](341-where-shores-disks-are.md) deals with a shore whose two places are both copies, or both empty.
