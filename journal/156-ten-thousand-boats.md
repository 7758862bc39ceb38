# Ten thousand boats

**The aim** was a fleet of 10,000, up to 30 hops from the nearest of four shores. `bench/large_fleet.py` draws it as a square with a shore at each corner.
Most figures here are from smaller stand-ins, and each is a single run.

## The air that reports take at a shore

A report costs about 1.2 ms of the air around shore, with its repeats and acks. So 4% of the air carries 33 reports a second, and news from 2,500 boats needs 75 s. Boats spread their news over only 20 s.

| Option | Why not, or why |
|---|---|
| A smaller share for routine reports | The reports that a verdict asks for would queue behind the rest, and then be flooded. Slow radios would lose most. Not tried. |
| Sum the reports on the way | A relay can forge a sum. Not tried. |
| **Shore's list says how many boats it has, and unasked news is spread by that** | No queue forms, and several changes share one report. Fleets of up to 1,000 boats to a shore are unchanged. |

We played a rollout of 1 MB to 3,000 boats, 15 hops from one shore. These are the busiest minutes, in percent of the air there:

| | Cold start | After the delivery | Early in the last stage | The rollout's time |
|---|--:|--:|--:|--:|
| Before any change to reports | 6.3 | 10.6 | 7.5 | 1,194 s |
| An early form of [the budget](155-a-budget-for-reports.md) | 5.8 | 10.5 | 8.3 | 1,181 s |
| The spread, as first written | 6.7 | 9.7 | | |
| The spread, kept through a download (kept) | 6.7 | 5.9 | 5.4 | 1,303 s |

The first attempt gained nothing. News that fell due during the download all left at its end, and each further change drew again for an earlier moment.
The spread nearly halves the worst minute, and costs that rollout about two minutes. Answers to shore's first list are not spread, because shore needs them to draw the canaries.

Boats that a verdict awaits at the end of a stage still flood their reports in this honest fleet, as they did before. We did not find out why.

## The simulator's memory

A run of the whole fleet passed 23 GB after 420 simulated seconds, and we stopped it. Shore had heard 9,993 boats when the release began. Reports took 4.5% of the air at the busiest shore in the first minute, and 0.1% during the download.

Sampling its page faults showed that blended symbols were held once by each sender, and again for its listeners. Senders now share them, and the first 150 s of a release to 3,000 boats take 1.9 GB in place of 3.0, with the same history and CPU time.
The next largest part is the listeners' own lists of symbols.

## The whole fleet

On 35ef2620, with seed 1000301, the last of the 10,000 boats held the release after **936 s** on a channel. A dev build on 15 threads took 536 s and 13.4 GB. Reports took up to 6.5% of the air at a shore.
The same run on links had played under 90 s of the delivery after nine minutes, and we stopped it. We do not know why it is so slow to simulate.

### Earlier attempts

On 32 quiet cores, a release build played the warm-up and 781 s of the delivery in 380 s, using 11 cores on average. Our limit on time then stopped it, as it did a run of the rollback, and its peak memory was lost with it.
That pace suggests about eight minutes for a whole run. A quarter of the fleet took 4.1 GB, so the whole may be just over 16 GB.

[The quarter's results](results-before-0.4.0.md#large-fleets) are within the aims of 950 s, 400 s and 40 minutes. They do not show what happens where two shores' schedules meet. Its reports miss the aim of 4% for two minutes.

## Keys at 20,000 boats

With a real shore and two real boats on a disk in memory, `enrol` made 20,000 folders in 6 s, `revoke` took 1.5 s, and a rotation of the root key took 0.04 s. Boat 20,000 followed all 22 amendments
over a link of 2 Mbps, and then received a release. The revoked boat did not. Those amendments are 1.4 MB, which every station keeps for good, so a fleet that revokes often would need a key tree.
