# The records

**The problem.** Islands are out of contact for hours, so boats hear of releases, stages and rollbacks in any order, more
than once, and sometimes from a boat that is itself out of date. Promise 2 says that a rollback is for good.

| Option | What goes wrong |
|---|---|
| One signed "desired state" with a rising counter | A shore station restored from an old disk signs a higher counter without the rollback, and revives a bad model. |
| A hash-chained log | A rollback cannot be acted on until everything before it has arrived, and one signed on an island forks the chain. |
| Metadata that expires, as in TUF | A wrong clock or a long silence then blocks an update, or a rollback. |
| **A set that only grows** (chosen) | It grows by about 2 kB a release on `channel`, until [old ones are forgotten](35-a-long-history.md). |

Every question that a boat asks is a function of the set: stages add up, and a rollback beats them all. So there is no
order to get wrong. Stages and rollbacks name a manifest's hash, and each signature covers the fleet and the kind.

## Spreading them

Comparing sets costs one 8-byte digest in a hello. Fetching takes three one-way trips a hop (inventory, want, piece), each
of which must survive 20% loss, so a new record that fits one frame is also pushed unasked. An inventory says only "I have
these", never "and no others". That needs no ranges and stays one frame however long the history is; the price is that
an old missing record takes a few turns to come up.

## When has a boat "seen" a rollback?

Between verifying a record and syncing it lie some 20 ms in which a kill makes the boat forget. No design closes that gap;
it can only be put on the right side. A verified record blocks activation, aborts one under way and spreads at once, but
the boat *says* that it has heard only when the save has ended, and reverts after that. If the save fails it says so and
reverts anyway.

## Records before activating

A boat that meets a neighbour may be given a stage a moment before the rollback that cancels it. So it activates only when
no neighbour's digest is strange. "Different from mine" would have been the obvious test, but while any record is spreading
some neighbour always differs. A boat therefore remembers its own last 16 digests: a neighbour with one of those is merely
behind. Since anyone can claim a strange digest, the wait is bounded at 20 s.
