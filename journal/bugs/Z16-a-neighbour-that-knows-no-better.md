# Z16: a boat that lost both places believes a neighbour that knows no better

**Seen.** By an independent check, once the lab's checker [no longer excused it](F3-excuses.md). Two neighbours had both places put back to before a rollback. One had shore in range.
It loaded the rolled-back version 2 s after its start, and reverted when it heard shore, 1.4 s later.

| Loss | Starts in 100 that load it, on `links` | On a channel |
|---|--:|--:|
| 20% | 0 | 0 |
| 20%, in fades of 2 s | 15 | 18 |
| 45% | 11 | 6 |

**Cause.** A boat trusts its records once it has listened for 2 s and agrees with all whom it has heard (`sync/waking.rs`). It cannot know of a station that it has not heard.

**Fix.** A boat's word no longer lets the first load go ahead. That waits until shore agrees, or for the whole 20 s, unless the boat has only the factory version. Serving and reverts are as they were.
What is left is [A1](A1-old-disk.md): no station that knows is heard in 20 s.

**Tried.** Shorter waits. In fades of 2 s, 28 starts of 200 loaded it after 2 s, 12 after 5 s, one after 10 s and none after 20 s.

**Cost.** Out of shore's range, every start now takes 20 s until the first load, where it took 2 to 7 s. A detector that starts by itself on `current` does not wait.

**Tests.** `a_rollback_outlives_either_place::both_places_lost_beside_a_boat_that_knows_no_better`, and `a_boat_that_agrees_may_have_lost_as_much_…`.

**An independent check** found none of 400 starts loading it, in fades or at 45% loss. On real daemons three hops from shore, a rollback during the wait was obeyed in 0.1 s, or 3 s with an old data folder, and `stop` ran only where `activate` hung.
A model that was corrupted while the daemon was down is now found after those 20 s. It found [V7](V7-a-far-boat-that-keeps-restarting.md), which this fix brought, and [V8](V8-a-blank-boat-moves-forward.md), which it left.
