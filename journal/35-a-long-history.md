# A long history

**The problem.** Records were never pruned. We took that for a matter of space, and measured it only to put a figure on it. It was
worse: an inventory lists old records in turn, so a boat that had missed many releases heard its *own* rollback late, and ran
the bad version meanwhile. The lab's stale island had never seen this, because its fleet had one release.

Two boats at 20% loss; each release has 45 chunks and three stages, and one in ten is rolled back. One run each, three for the last row.
`RELEASES=1000 cargo test -p driftnet-node --test records_stay_bounded -- --nocapture` repeats the figures after the arrow.

| Releases | 100 | 300 | 1,000 | 3,000 |
|---|---|---|---|---|
| Records in memory, kB | 193 → 124 | 580 → 126 | 1,935 → 133 | 5,805 → 153 |
| Each copy of the log, MB | 1.0 → 1.3 | 2.1 → 1.3 | 4.2 → 1.3 | 11.6 → 1.4 |
| Level: bytes a second, both boats | 28 → 28 | 28 → 28 | 28 → 28 | 28 → 28 |
| Two releases behind: kB | 10 → 9 | 10 → 16 | 9 → 8 | 9 → 9 |
| Wiped: kB | 443 → 297 | 1,570 → 295 | 5,503 → 347 | 16,412 → 500 |
| Wiped: seconds | 52 → 26 | 266 → 20 | 1,030 → 33 | 3,226 → 78 |
| Missed them all: seconds to its own rollback, worst | 25 → 2.8 | 64 → 2.0 | 619 → 2.3 | 1,165 → 2.3 |

| What to forget | What goes wrong |
|---|---|
| Everything below a line, rollbacks too | A boat that returns from before the line keeps a bad version as its fallback. |
| The same, and all below the line counts as rolled back | A good boat steps back to the factory version with no signature. |
| Whatever a signed summary of old rollbacks covers | A new kind of record, and an online key that can erase history. A crew's rollback that shore never saw must still be kept. |
| **Manifests and stages outside a window; never a rollback** (chosen) | A rollback costs 100 bytes, and a sector in each copy of the log, for good. |

The window is the newest 64 releases, and the newest eight that were staged for every boat. It depends only on the records
inside it, so stations agree on it whatever each has forgotten, and the digest covers nothing else. That lets a boat keep the manifest of
an old fallback, and shore keep everything, without disagreeing with anyone. Its size is in the charter, since two stations
with different sizes would compare records for ever.

The window alone would still leave a stale boat half a minute of fetching, in no useful order. So an inventory now names the
versions on the sender's shelf, and a neighbour answers with any rollback of them. The last row is that.

## What we got wrong

- After a revocation, a frame is sealed under the old key only if all of its messages are gossip. The new message was not listed as
  such, so boats that had slept never heard of the new key. Three tests of real daemons caught it.
- The swarm's stories are too short to fill the window, so we ran it with a window of two. Of 300 seeds, the first runs showed
  broken promises, all from two faults of the simulator: it did not make a mark wait for the log's lock, and it checked a delivery against a
  manifest that the boat had just forgotten. With those mended none is broken. Seven do not settle, since the lab still expects stages that so
  small a window drops; we traced one of them to that, and did not trace the rest.

## Not done

- Rollbacks and amendments add up on every boat, and every record does at shore, [up to a limit](46-bounds.md).
- A partial stage that 64 releases have overtaken no longer spreads, and shore refuses to sign one.
- A rotation that is made from a *boat's* export withdraws the releases that the boat has forgotten. That errs on the safe side.
