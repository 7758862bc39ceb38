# 532. The parts of shore

## The problem

`Shore` had 326 methods in 56 files, and each could change any of its fields. To work on another track it swapped four fields out
and in again, so no signature said which track a function was about, and nothing showed that `stage_sent` was left out of the swap. Every folder imported
`Shore`, and so every other folder.

## What made it a knot

The folders called each other in three circles. Writing an entry read nearly everything, and everything wrote entries. The shared
log carried out orders, which proposed to the shared log. And taking in a page of that log handled the node's notices, which could lead anywhere.

| Option | Why it was taken or left |
|---|---|
| Keep `impl Shore`, and only pass the track | It ends the swapping, but every folder could still change everything. |
| Lend each part a writer for the log | The writer must read the part that has borrowed it, since an entry carries holds, scores and the view. |
| Have each part queue its effects | Shore's next question is often whether something is now being saved. A queue would change the order of things. |
| **Each part returns what it concludes** | Taken. An entry takes effect only when the node says that it is saved, so it makes no difference whether it is written inside the part or just after. |

A part now has private state, and reads the `Context` or one track's `TrackFacts`. The calls that went upwards are in `shore/`, which
has 90 methods in seven files. That is the cost: the crate grew by about 850 lines, most of them signatures and this wiring.

`rollout`, `alerts`, `instructions`, `reverts` and `decisions` decide with a context that they cannot change, except that `rollout` is lent it to announce a cohort. `desk`, `cluster`,
`recovery`, `lists` and `signing` get one that they can change, since they drive the node, and the second and third of them also add what they find to the local log.

`Station` still hands `Node`'s methods on through `Deref`. The daemon, the simulator and their tests all call them that way, so that is no small change.

## The proof

The histories of 57 simulated runs are the same byte for byte before and after. They are the swarm's first 30 seeds from 3000000000, 8 from
2000000000, 6 from 1000000000, 6 from 600000000 and 2 from 900000000, with `three-shores`, `two-tracks`, `bay-good-then-bad-links`, `own/cove-rollback` and
`own/restarts`. Of the seeds, 16 draw several shores and 19 draw tracks. The format vectors are unchanged, and no test was changed.

Three things differ by the code, though none of those runs shows it:

- A track's table of reports used to copy the lists' stamp when shore turned to that track. It now gets every stamp at once.
- The rest between two entries is read once for each look at a track, and no longer for each of its trials.
- A bundle can declare a track and bring its records too. Shore used to make that track's state before it had a ledger, and would have
  panicked if it drew up a list in between. It now makes the state from the ledger.
