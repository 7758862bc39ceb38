# Z16: a boat that lost both places believes a neighbour that knows no better

**Seen.** By an independent check, once the lab's checker [no longer excused it](F3-excuses.md). Two neighbours had both places put back to before a rollback. One had shore in range.
It loaded the rolled-back version 2 s after its start, and reverted when it heard shore, 1.4 s later.

| Loss | Starts in 100 that load it, on `links` | On a channel |
|---|--:|--:|
| 20% | 0 | 0 |
| 20%, in fades of 2 s | 15 | 18 |
| 45% | 11 | 6 |

**Cause.** A boat trusts its records once it has listened for 2 s and agrees with all whom it has heard (`sync/waking.rs`). It cannot know of a station that it has not heard.

**Open.** It is [A1](A1-old-disk.md)'s case, but for the length of the wait. Listening for all 20 s would make it rare, and would cost every start 18 s. That was not tried.

**Test.** Expected to fail: `a_rollback_outlives_either_place::both_places_lost_beside_a_boat_that_knows_no_better`.
