# 280. A late entry goes last

## The problem

etcd gives the shores one order, but each sorted its entries by the serial number that the writer had chosen. A rollback, a revocation or a verdict waits for no majority, so a cut-off shore chose a number
that the others had long passed. The entry landed behind snapshots that knew nothing of it. If that time was archived, the others dropped it, and its own shore archived it with no snapshot that held it.
[10.1](bugs/10.1-a-late-revocation-is-lost.md) is the worst result.

## Options

Only the last was built. The others were judged by reading.

| Option | Why not |
|---|---|
| Enter only a late revocation again. | Late rollbacks would still lose their authors, and the shores' logs would still differ. |
| Each reader stores a note's index in etcd, and sorts by that. | A refilled etcd has other indexes, and a lone shore that grows has none. Every stored note would need a wrapper. |
| Move an entry only if it would land behind a heading. | That path would run once in thousands of entries, and so be the least tested. And after a refill, nothing tells an old entry that was shared once from one that never was. |
| **The writer always places a copy at the end.** | Chosen. |

## The design

Such an entry is written *ahead*. It counts at its shore at once, and sorts after every other entry. The shore then appends a copy by compare-and-swap, with a place after all that the log has.
The copy names the original by its hash, and voids it. Sorting by place thus gives etcd's order, and still depends only on the set of notes. A lone shore writes nothing ahead, and keeps its order by term.

The entry keeps the serial number and the time that it was first shown with, so no reader of the audit log sees one change, and nobody is notified twice.

A place at the end gives no rank. Three kinds of entry could have done harm there:

- Shore's own pause would undo a later `resume`, and an old verdict would replace a newer one. The writer marks such a copy as outdated, and it is then only shown. A sick verdict always counts.
- A withdrawal would wipe what is known of a new release with the same number. It is outdated in the same way.
- An amendment that the others had heard by radio would have a second entry, after a rollout under the new keys, and so end that rollout. A second entry of an amendment is only shown.

The check that archiving loses nothing is inside `poll_archive`, so every shore makes it. A shore that fails it enters a heading itself, which is safe since that goes by compare-and-swap too.

## Beside 0.2.0

The batches and the notes' format are the same, and 0.2.0 ignores the new fields. An entry that 0.2.0 shared late keeps its old position. If it is a revocation of a token that is still valid, it is taken in
even from an archived time, so an upgrade mends a revocation that 0.2.0 had lost, as long as etcd has it.

This was tried on three real shores and three etcd members, by a throwaway script. The shores on 0.2.0 were made to lose a revocation, and were then upgraded one at a time during a rollout.
Each step had a revocation, a release, a rollback and 350 holds. The audit logs stayed equal, and the rollout was never paused. After the first step, all three shores refused the lost token.

## What went wrong

The first version named an entry by a hash that did not cover its writer. A test gave two shores the same revocation in the same second, and the second was taken for a copy of the first.
[163](163-the-shared-log.md) had made the same mistake with batches.

## Cost

Each such entry is written twice at its own shore, and the state is replayed from at most two volumes when the copy arrives.

## What is left

Orders that had a majority keep their positions when an emptied etcd is refilled. If a shore that was behind refills it and takes orders before the others start, the two histories are merged by serial number.
