# 340. When the shores' own word is proof

## The problem

After etcd was lost, a shore that had been off passed for current beside [empty replacements](bugs/12.30-empty-replacements-end-a-doubt.md),
and [ended another's restore](bugs/12.31-a-stale-shore-ends-a-restore.md).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Believe the shores if most have kept their disks. | A confirmed pause is certain to be only in etcd and at the shore that took it. |
| A third kind of doubt, for replaced shores. | It would need all that a restore has: the pause, the tokens and the boats' reports. |
| **Every shore must have kept its records. One that has not enters a restore.** | Chosen. |

Two doubts remain, and each has one ending besides `vouch`. That of the log ends when every shore has merged. That of a
restore ends by the boats. The rule by which a kept shore ended a restore is gone, and so is the search of a filled log
for tokens and rollouts.

A new shore saves the entry before the first that it reads, since after a crash it would look like one that had kept its
disk. The entry is written ahead, so it gets its place at the log's end and makes no fork. The shore takes it back if
the log is not in doubt. Our first version wrote it for any batch, and at the first shore too. Two older tests showed
that a fleet with no entries yet then called itself restored.

Reports count only if they came after the shore last saw a log with no restore. Any shore that has the boats' proof may
enter it, since the leader may have no boat in range.

## Cost, and what is left

- Losing etcd together with any shore pauses the rollouts and suspends the tokens. In the rig, the boats ended the wait
  after 7 and 8 seconds in two runs. Those two tests then resume the rollout, and demand that it ends.
- Each shore may enter `caught_up`.
- A replacement that runs 0.2.0 enters no restore.
