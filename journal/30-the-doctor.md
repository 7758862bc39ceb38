# How the doctor finds a radio that floods

**The problem.** On a mesh layer that repeats broadcasts, a release would jam the fleet. From above, such a mesh is built to
look exactly like one hop.

| Sign | Why it is not enough |
|---|---|
| A lower TTL | Flooding happens below IP. |
| Frames that come twice, or come back | batman-adv and 802.11s drop the copies. Used, for radios that do not. |
| Everyone is a neighbour | So they are in harbour. |
| The interface's driver | Names batman-adv, and says nothing of a closed radio. Used. |
| **A large frame takes an airtime longer for each radio that sends it** | Needs a station two hops away, and a frame that outlasts the jitter. Used. |

The last is pathchar's idea. The doctor sends small and large probes, and each daemon keeps the least delay of each size. The
clocks' offset and the latency cancel in the difference. That is compared between stations, not with the data sheet, because
the cable to a radio stores and forwards too. A train of 40 frames gives the true rate on the way.

An echo for each probe would have been simpler, but on a shared channel the echoes would be what was measured, and a
replayed probe would make every boat in range speak. So daemons take notes, and answer once a second at most.

The tests put real daemons behind a relay that plays four radios at 300 kbps: sound, half as fast as configured, flooding
with copies, and flooding without. The doctor tells them apart. The relay has no loss or jitter, the thresholds for those
are reasoned and not measured, and the batman-adv check has never met one.
