# A release's files belong in the log

`publish` asks before it signs a large file that only a rolled-back version had. It knew those files from a list in one shore's data folder, and from one beside the key. A pipeline with a fresh folder
had neither, once that shore was down or had lost the folder (bug 18.12).

| Where to keep the hashes | Verdict |
|---|---|
| In the manifest | Boats on 0.2.0 would not read a new kind of record. |
| In a copy of the list at every shore and in the second place | A second scheme of replication, which misses a shore that is down. |
| In a new kind of entry | A shore on 0.2.0 would call it unreadable, and pause the rollout. |
| **In a field of the `Published` entry** | Chosen. It is committed with the release, and older programs ignore it. |

The command lists the files before it uploads, by the request that it already had. Shore holds that list in memory, and copies the model's lines into the entry. Its reply to that request includes the
log's lines, so the wire did not change.

An entry takes 16 files, and the state keeps the last 128 of each track, so that snapshots stay small. The list in the data folder remains, and has the rest. It is also shore's only record of a release from
a command of 0.2.0, and of a bundle that is imported at another shore than it was made at, or after a restart.
