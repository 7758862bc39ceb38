# The reports' way home

**The problem.** Shore must hear of a sick canary within 30 s and of any change within 2 minutes, over up to 9 hops at 20%
loss. Yet reporting may cost the main job 3% and an idle fleet 1% of the air, of which hellos take half. A signed report is
about 95 bytes, and nearly all of them pass through the few boats next to shore.

| Option | Arithmetic, at 2 Mbps |
|---|---|
| Flood them, as records | 1,000 reports are 0.4 s of air for each boat that repeats them, in every cell. |
| Every sample to shore | 100 reports a second. A hop costs about 0.55 ms a report in full frames, and a boat near shore hears three hops: 16% of the air. |
| Sum them on the way | Nearly free, but a captured relay could then speak for its whole island. |
| **Each boat judges its own samples, and speaks on a change** (chosen) | A round of the fleet is about 1.6 s near shore. One every ten minutes is under 0.3%. |

So the stage record carries the soak and the smallest drop. A boat then knows what shore would want to hear: that it fell,
or that its soak is covered. Soak time is counted on the boat, so a late report loses none of it.

**The route** is a count of hops, five bytes on the hello. A batch goes to a nearer neighbour, drawn afresh each time, and
is kept until that one says it has it. We left out sequence numbers against counting to infinity: a boat takes reports only
from further out, so on a cut island they move once for each step of the count, and otherwise lie still.

**Order without a clock or a disk.** A report has a random boot number and a serial. Shore keeps the highest serial of each of
a boat's last 16 boots. The hello also carried shore's boot number, so that a restarted shore heard from everyone unasked. That is now [signed](34-musters-and-shouts.md).

## Measured

In `sim`, 1,000 boats on the archipelago, seed 1 unless said, with timing probes in a scratch build.

| | `channel` | `links` |
|---|---|---|
| Idle air, minutes 10 to 30, median and worst station | 0.35%, 0.68% | 0.42%, 0.53% |
| of which reports | 0.03%, 0.14% | 0.00%, 0.03% |
| A change on every boat at once reaches shore, median and last | 18 s, 46 s | 17 s, 45 s |
| A canary's fall reaches shore, air free | 0.4 s, 1.7 s (26 boats) | not measured |
| The same while 20 MB is moving, seeds 1, 2, 3 | 14, 6, 27 s; last 56, 35, 32 s | not measured |
| Every boat's state is home after the main job's last delivery | 64 s | not measured |
| Reports' share of the air in the main job, median and worst station | 0.07%, 0.47% | not measured |
| The same with 30 canaries reporting throughout | 0.10%, 0.68% | not measured |

These times run from the sample that fells a boat. That is the first or second sample after a drop of 0.15, and about the fifth after one
of 0.05.

On the 240 boats of `isles-channel`, seeds 1 to 8, the last delivery took a mean of 232.8 s with reports and 233.7 s without.
Single runs range from 220 to 250 s, so that shows only that the cost is under about 3%. The share of the air is the better measure.

**A miss, at first.** While a release filled a shared channel, the slowest sick canary took over 30 s. Each hop had to wait for a silence
in the beat, and its receipt for another. The verdict does not wait for the slowest: it came about a minute after the sickness began.

Our first guess was to wait a whole silence for the receipt before repeating. Repeating in every silence was better, and so
was a larger frame. Median and last, seed 1:

| Bytes in a frame | Wait 0.9 s | Wait 0.1 s |
|---|---|---|
| 400 | 15 s, 48 s | 11 s, 35 s |
| 800 | 22 s, 59 s | 8 s, 28 s |

What met the target was to stop being polite. About half of the time no hidden sender is jamming the next hop, so a report of
trouble, and its receipt, now go at once and in a silence by turns. A try that fails costs one symbol. With 30 sick canaries and
20 MB moving, seeds 1 to 3:

| | Median | Last |
|---|---|---|
| Only in silences | 8, 13, 15 s | 37, 39, 51 s |
| **At once and in silences, by turns** | 10, 10, 14 s | **23, 15, 25 s** |

**This way trusts every relay.** A captured boat that claims to be near shore draws its neighbourhood's reports, and can drop
them. [Musters and shouts](34-musters-and-shouts.md) are the way round it.
