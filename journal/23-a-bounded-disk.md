# A bounded disk

**The problem.** Every live delta was kept, and fetched by every new boat, for ever. Shore kept every live version built.

| Which deltas to keep | What goes wrong |
|---|---|
| Those newer than the version that everyone runs | No bound, if the operator never stages for all. |
| The newest twelve live ones | A rollback moves the window back onto deltas that are gone. |
| **The live ones among the newest twelve releases** (chosen) | A boat that is further behind needs another way. |

That other way took four tries, of which the swarm forced the last three. It runs with windows of 1 and 2 as well as 12.

1. A boat whose fallbacks are all older than the window builds an *anchor*, the base of the oldest delta kept. A boat with
   no chain fetches the blocks of a model that its neighbours probably have, which need not be its goal.
2. We assumed that the newest allowed version can always be had in the end. It cannot, if shore loses its disk just after
   publishing. Boats sat on version 1 with every byte of version 6 on board. Now a boat that starves for three minutes takes the best that it can get.
3. A canary's relays do not build what it needs. Now they fetch the model on trial, if its delta never comes.
4. A model crossed one hop at a time: 5 MB had reached 17 of 23 boats after half an hour. Blocks are now passed on as they
   come, and the last boat has it in 14 minutes.

Over 300 releases one boat never held more than 5 versions and 12 deltas, and always its fallback. An inventory stayed at 60 tags.
After 200 releases, a wiped boat two hops from shore had all 400 records and ran the newest version in 17 s on `links` and 20 s on
`channel` (1 MB model, one run each).

Later, [records were bounded too](35-a-long-history.md), and the guessing in 2 and 3 gave way to [a search](33-strictly-settled.md).
