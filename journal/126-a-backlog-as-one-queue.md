# A backlog as one queue

**The problem.** A backlog should take at most 1.3 times as long as its bytes would in one release. On `bay.csv`, four deltas of 9 MB took 1.14 times as long, since each has a schedule of its own. Six of 3 MB took 1.62 times.

Small deltas ride as guests, and each guest's listeners were weighed by what they lacked of that delta alone. A trace showed the result: a boat that had just begun the next delta outbid every boat that lacked the last chunk of this one.
The boats that were furthest ahead went first, and single chunks of the second delta were still moving when shore began the fourth.

| Six deltas of 3 MB on `bay.csv`, two seeds. One of 18 MB takes 350 s | Seconds |
|---|--:|
| As it was | 569; 568 |
| A schedule for each delta | 422; 580. Boats in mid-fleet began schedules of their own |
| A listener weighs by all that it lacks of any delta | 513; 465 |
| **That, with the host's preference for a plan that suits all listeners, and scores as fine as the host's** | 489; 442 |

A boat says how many chunks it lacks of other deltas, up to 128. Guests still rank below the host, so all scores moved up by a constant to make room.

**Wrong guesses.** The first try counted the streams that a boat is asking for, and changed nothing, since it asks for only one while that is moving.
The second gave a listener that seems deaf no credit for its backlog. A relay that had fallen six chunks behind was then starved until shore had sent everything, and waterways took 608 s. Such a listener now counts as one chunk behind the sender's own backlog, which gave 506 s.

| Fresh seeds 7101 to 7103, as a multiple of one release of 18 MB | Before | After |
|---|--:|--:|
| `bay.csv` | 1.62; 1.70; 1.86 | 1.24; 1.23; 1.25 |
| Drawn harbours of 100 | 1.78; 1.80; 1.60 | 1.40; 1.34; 1.35 |

**Narrow fleets still miss the 1.3.** A delta of 3 MB has chunks of 190 symbols, whose margin and control slots alone should cost about 1.1 times what those of 18 MB do. Most of the rest looks like chunks that are sent twice:
a claim does not say which guest's chunk it is for, so neighbours cannot count on it. Naming the chunk in the claim is the next thing to try. Backlogs of whole models were not worked on.

**A probe on busy air.** `found/1003102` settled late on 11 seeds of 53, against 4 of 52 at f5e42a60. In the runs with hundreds of collisions, a schedule had begun while others were sending, so its pings found a latency of 100 to 300 ms where the radio's is 21.
Beacons then seem early and are refused, and neighbours win the same round. A probe now keeps the cached schedule's latency if its quickest ping is slower than that schedule's delay.
The story's collisions between neighbours fell from 522 to 7, and its time from 2,027 to 1,542 s. Three of five other late seeds now pass. Seeds 11 and 24 are still late with few collisions, and the weights above may have a part in that.
