# One egress

**The problem.** Sync, routing and the search each paced themselves, with token buckets and shares of the air that were summed nowhere. Most divided a share by
the count of neighbours, which stopped at 256, and then cut the wait short so that made-up names could not stretch it. That failed in both directions.
With 900 boats in range, a difference in records that lasted cost 20% of the air. And a lone relay beside a crowd was rationed as if the whole crowd were
asking: it sent 3 wants in 30 s. `talk_does_not_grow_with_the_crowd.rs` measures both, and fails on the old code.

| To keep a class of frames to its share | |
|---|---|
| Each boat gets the share divided by its neighbours | The lone relay starves, and so does a boat beside a liar with many names. |
| One pool, charged for all that is overheard | A liar empties it, and silences everyone in range. |
| **Either is enough** (chosen) | A boat that is alone in speaking has the pool. When a liar has emptied it, the equal part is left. The price is twice the share at worst. |

The wait for the equal part is worked out afresh from the present count, so it shrinks with the crowd, and the clamps went. So did the rations for wants and
for resetting Trickle, and the relay's own table of neighbours.

The shares of reports, acks, replies, floods and adverts are the old ones. Those of wants, inventories, reminders and route adverts are guesses, near what the old
rations allowed at 2 Mbps. They have not been swept.

## The race

Seconds to the last boat in `sim`: the mean of four seeds, and of twenty for the anchorage on `channel`.

| | Before | After |
|---|---|---|
| bay, `channel` and `links` | 195, 87 | 197, 88 |
| isles | 208, 96 | 207, 97 |
| anchorage | 206, 80 | 217, 75 |
| slandered | 54, 25 | 57, 25 |
| `cove-rollback` | 195 | 189 |
| Its rollback, to the last boat, in each run | 0.6, 0.8, 0.7, 0.4 | 0.3, 0.3, 1.0, 1.3 |

The anchorage's runs on `channel` spread from 181 to 303 s, so its 11 s are about one and a half standard errors. A count of its frames by kind showed one
unintended change, a fifth more hellos, and their share was put back. Eight seeds then gave 212 s, with the transfer's new crate as well. A small loss there is not ruled out.

## What went wrong, and what is left

- We expected less code. Sync and routing lost 189 lines and the link layer gained 286, so with the search there are 112 more.
- Hellos still count at most 256 neighbours, because a neighbour that is silent for a minute is forgotten. Among 900 they take 2% of the air.
- Replies and acks are charged only to their sender. What bounds them in a crowd is the share of the wants and batches that they answer.
- `all_along_a_line_of_nine_hops` failed with its own seed on the first form of this change. Over 100 seeds it fails 18 times on the old code and 23 on that form,
  so the announcement of new round parameters is unreliable with or without the egress.
- Beside a liar with the `edges` tactic, a dozen boats now and then take over twice as long. In 170 seeds that happened once on the old code and twice with the egress. The cause is not known.
