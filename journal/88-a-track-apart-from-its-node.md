# A track apart from its node

**The problem.** `Node` had 30 fields and ten `impl` blocks. Ten of the fields, and most of its review, were about one line of versions: what is built, what the detector runs, and how it scores.
A second line, for a classifier or for Driftnet itself, would have needed a second copy of each, and every change to activation or reporting met in one file.

| Option | Outcome |
|---|---|
| A struct of public fields, with the logic left in `Node` | Not built. It moves no decision, and each further track would add a loop to each of `Node`'s methods. |
| `Track` returns a list of actions, and `Node` carries them out | Not built. The builder, the search and the reporter already write to the shared outputs and draw from the shared random source. Deferring that changes the order of both, so no history could be compared. |
| **`Track` owns its logic, and borrows the station's parts for each call** (chosen) | `Shared` lends the link, the outputs, the ledger, the gossip, the chunk table and the router. |

One call does return its result. `review_versions` gives back a `Demand`: the chunks that the track wants, and the deltas that it keeps. The station has one table of chunks and one transfer,
so it is the station that must put several tracks' demands in order.

**Evidence.** Twelve scenarios were simulated before and after, with the same seeds: the demo, a rollback in a cove, and ten that the swarm had found, with disk faults, rot and lost rollbacks among them.
All 3,785 lines of history were the same, byte for byte. Two larger scenarios did not finish within 100 s on either side, on a loaded machine, and show nothing. `Node` went from 30 fields to 21.

**What failed.** `Shared` first had one lifetime. A `Demand` borrows releases from the ledger, and so kept the link and the table borrowed while the station needed them. The ledger now has a lifetime of its own.

## What a second track still needs

- **The catalogue is still the ledger.** A track reads its releases, stages and rollbacks from `Shared::ledger`, which also holds the keys. No record names a track yet, so there was nothing to split by. That field is the one place to hand a track its own view.
- **Jobs do not name a track.** `Node::handle_done` gives all that is not the station's to the one track.
- **`Contents`, `current` and the stop deadline** are for one line of versions.
