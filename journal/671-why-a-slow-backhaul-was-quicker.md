# Why a slow backhaul was quicker

**The problem.** With a tenth of the archipelago's boats as gateways, the main job took 645 s on a backhaul of 1 Gbps, and 572 s on one of 20 Mbps. This entry finds one cause. [Entry 712](712-gateways-were-taken-for-liars.md) finds another, mends both, and shows that the part chunks below were only a symptom.

We played it on the 300 boats of `coast-9.csv`, with 30 random gateways and seed 1, and traced the schedules and the winners.

| Backhaul | 20 Mbps | 1 Gbps |
|---|--:|--:|
| The last boat, s | 442 | 520 |
| Schedules that were started | 1 | 5 |
| When the last boat joined the one that lasted | Within 20 s | After 80 to 100 s |
| A round in the first two minutes, s | 6.4 to 6.7 | 7.3 to 7.7 |
| Parts in a turn besides the longest | 0.2 | 1.9 |
| Frames in the longest part, of about 1,000 | 945 | 664 |

On the slow backhaul, shore's schedule covers the fleet before any gateway has started one. On the quick one every gateway holds the delta at once, and several start schedules.
Those take 100 s to merge, probably because the symbols of each drown the control slots of the others.

Meanwhile their rounds overlap, and leave boats with parts of many chunks. **The fleet never recovers from that.** At 200 s a usual turn was still 165 frames of top-ups and 822 frames of a fresh chunk, which
leaves its listeners short of that chunk in turn. The average boat received in 58 rounds, for 43 on the slow backhaul.

[Boats that reboot](184-slips-and-reboots.md#reboots) were seen to split turns in the same way, so one cure may serve both. Two ideas are untried:

- A plan could count the frames of a chunk that it cannot finish for less, so that a turn is either whole or all top-ups. [Plans in parts](193-plans-in-parts.md) were tuned for fades, which must not lose by it.
- A gateway that has the delta by the backhaul could wait for shore's schedule before it probes. That would cost every group that shore's radio cannot reach about 20 s, and its gateways would still start together.
