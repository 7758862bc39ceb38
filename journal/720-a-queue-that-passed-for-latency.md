# 720. A backlog on a slow radio: a queue that passed for latency

**The problem.** A backlog should take at most 1.3 times as long as its bytes would in one release. Only [a small model on the slowest radio](562-the-caps-slow-cases.md) had been traced, so we first played backlogs of deltas
on the 100 boats of `bay.csv`. Each is a chain of six, published together, beside one release of the same bytes.

| Radio and deltas, seed 1 unless it says | One release, s | The backlog before | Now |
|---|--:|--:|--:|
| 200 kbps, 300 kB each, seeds 1 and 2 | 513 | 674; 1,766 | 578; 625 |
| The same, on fresh seeds 7211 to 7213 | 558; 531; 528 | 3,054 on the first | 596; 586; 673 |
| 2 Mbps under a cap of 0.3, 3 MB each | 1,453 | Not played, and its probe is unchanged | 1,895 |
| 200 kbps under a cap of 0.3, 300 kB each, with a model of 1 MB | 4,435 | 6,071 | Not played again |

So the slow radio takes **1.07 to 1.27 times its bytes**, for up to 5.5. Its busiest link carried 9.3 copies in that run, and now carries 1.8 to 2.01. Under a cap the backlog takes 1.30 and 1.37 times, which is still a miss.
What is left there is probably what [entry 126](126-a-backlog-as-one-queue.md) found: small deltas have short chunks, whose margin and control slots cost about a tenth more, and a claim does not name a guest's chunk.

## The cause

In a run of 3,056 s, shore's probe found a latency of 144 ms, where the radio's is 22. Pings went as far apart as a ping and its answer take, which at 200 kbps is the whole channel. The gossip about six manifests left a queue, and it never drained.
On too long a latency every beacon seems early, so each boat keeps putting its clock forward. Boats realigned or left the schedule every few rounds, dozens of other schedules began on that busy air, and the fleet did not recover in 50 minutes.

The capped run gave it away: its pings are further apart, it found 22 ms, and one schedule carried all six deltas.

**The fix.** Pings take about the same share of a slow radio as they do at 2 Mbps. At 2 Mbps and above nothing changes. Only the boat that probes needs it, so boats on 0.3.0 gain from a new shore.
The test is `on_a_slow_radio_a_queue_does_not_pass_for_latency`. A schedule still cannot find out for itself that its latency is too long.

## The small model, which is still missed

`canaries_and_a_search` moves 100 kB over four hops at 100 kbps under a cap of 0.2. Its bytes need about 660 s, after 700 s of an earlier delta and the search.

| Rounds are cut for | Seeds 1 to 4, s |
|---|---|
| 256 symbols, as today | 3,439; 5,361; 4,079; 7,401 |
| 96 symbols | 1,743; 2,431; 1,905; 1,934 |

Short rounds would take the mean from 5,070 s to 2,000, and kept the cap. **We did not keep them.** A boat on 0.3.0 refuses such a schedule, and under a cap it would begin its own, which breaks the cap if the two rest at different times.
No boat knows whether there is an old one further on. Only models of under 370 kB would gain. The trial is `K8` on the branch `harsh-air-experiments`.

Backlogs of large whole models were not measured.
