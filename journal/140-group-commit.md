# One sync for many chunks

## The problem

Each chunk had a file of its own, and cost a boat two syncs. On links a chunk is 66 kB, so a disk whose syncs take 10 ms allowed 26 Mbps whatever the radio. Shore synced 682 files
before it announced a 45 MB release, and 682 more for its second place. Encoding shared the lane, so a relay could not prepare a chunk while it synced another.

## The options

Only the last was built. The others were rejected on paper.

| Option | Why it lost |
|---|---|
| Keep a file for each chunk, and call `syncfs` once for a group | That also waits for whatever the detector has written. The lab's disk would have needed a new, cheap operation. |
| One sparse file for each delta, with a map of the chunks held | The map is a second truth that is rewritten in place, and every stored chunk would need migrating. |
| An append-only log, with one sync for a group | A start would have to read and hash the logs to learn what it holds. The gain is 10 ms a hop. |
| One file for a group, hard-linked under each chunk's name | `backup` and `cp -r` would store each file 32 times. |
| **One file for a group, whose name lists its chunks** | |

A file of one chunk has the name that it always had, so old folders are a special case and nothing is migrated. The old rule still gives the safety: write a draft, sync it, rename it,
and sync the folder. No job waits for company. A lane takes whatever queued up during its last commit, so a slow radio still saves each chunk at once.

## Figures

These are single runs of 45 MB on a busy machine with ext4, with the gaps between offers set to 1 ms.

| | Before | After |
|---|--:|--:|
| `import` at shore | 5.6 s | 0.9 s |
| Files of chunks on the boat | 682 | 215 |
| The transfer | 56 Mbps | 124 Mbps |

With the usual 15 ms between offers, the change gains nothing in the transfer: on a quiet machine both programs took 10.34 s.

## What went wrong

A corrupt chunk is struck off by renaming its file. The power-cut test left a file with two names, and a rename between two names of one file does nothing. The corrupt chunk was then
claimed again at every start. Striking off now removes the old name too.

XOR-coded symbols may need a chunk that is just ahead of them in the lane, so such a job begins a new group.
