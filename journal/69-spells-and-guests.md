# Spells, a slow start, and guests

Two things were still wrong under a cap. With wide carrier sense a release went over it: 31.4% under 0.3, and 21.5% under 0.2. And backlogs and whole models went by pull,
which broke the cap and [settled late](64-a-wider-swarm.md#still-failing). Tuning used `isles`, `sparse` and 55 of the swarm's older stories with a cap added.

## The cap

**Our diagnosis was wrong.** [67](67-a-cheaper-cap-and-slow-radios.md#the-cap) blamed the first seconds of a clash. This time we listed every frame that the busiest radio sensed in its worst ten seconds. In the
worst runs there was no clash at all. Two senders' clocks were 6 to 15 ms apart, so each run of 68 ms lasted up to 87, twenty-five times over. And the runs were unevenly spaced, so ten seconds could hold one more than its share.

So rests now lie on a fixed grid. Each second has one spell, and the round stands still outside it, election and all. Any ten seconds hold exactly ten spells. The clocks were so far apart because
a beacon could move one by 3 ms a round, however long the rests made the round. That allowance, and the lease, now grow with the rests.

That made the usual load flat, and the clashes worse, since a whole spell could spill. The table has the worst air of two to four seeds, with 20 or 45 MB.

| | Air under 0.3, sense 1.5 | Air under 0.2, sense 2 |
|---|---|---|
| Before | **0.304** | **0.216** |
| The grid | **0.304** | **0.228** |
| A turn sends short bursts until a listener says that one came on time | 0.297 | **0.220** |
| And gives up after four | 0.289 | **0.204** |
| And a complaint uses up a try | 0.287 | 0.198 |
| And more spare under a low cap (kept) | 0.290 | 0.184 |

The senders that did the harm were those that nobody complained of, because their listeners were jammed. A rule that waits for a complaint cannot stop them, and one that waits for a good word does.
We did not build a coordinator that lowers the duty, which would act only after the first breach.

The swarm's stories then found what else gets into the rests:

| Seen | Change |
|---|---|
| After a power cut, boats probed the radio beside a schedule that they had not yet heard of, or each began one: 51% under 0.3 | A station that has just started waits about a round for each hop to shore |
| A boat that doubted a schedule began its own | It takes the doubted one's rests and pace |
| A boat with no clock said that every burst was on time | It judges by the doubted clock, or says nothing |
| Records for restarted boats took 7% of the air | Talk has less of the cap beside a schedule, and a sender leaves slots empty for what it hears |
| With 50 ms of jitter, the probe timed the radio 3% too quick | Under a cap no pace is quicker than the nominal |

**What failed.** Longer rounds to make up for the pause gained nothing, since listeners' delivery figures already do that. Nor did a longer first step or wider guards. A probe of only part of a chunk saved 30 s
and lost 100: the first hop was left with a part, and about one turn in twelve from then on had to top one up. We first blamed the pause for that, and let a first burst run on until a boat had heard of some lateness.
That went again once the cause was known. Timing the radio afresh in the schedule did not mend a bad probe, since short rounds hold no batch, so a probe that is far too slow is taken again.

## Backlogs

A schedule carried one stream. In 700197 dozens began and displaced each other, with latencies measured in each other's noise. In 1002332 a dozen boats pulled a model at under half of the cap, with 150 answers for ten blocks.

| Option | |
|---|---|
| Mend pull | It has no clock, so it can keep a cap only by being slow |
| A schedule for each model | Boats on the way do not all know the model, so they could not join. And the schedules would still displace each other |
| Every stream equal in one election | It would change every beacon and claim of the main job |
| **Guests** | Chosen. A boat names the other streams that it wants after its beacon, and they get the rounds that the host leaves |

With no cap a large delta takes no guests, so the main job is as it was. Guests are planned by the same code as the host, and the election knows only that a claim is for one.

Order mattered here, though [it did not for pull](45-backlogs.md#what-did-not-help), since one sender now silences the rest. With all guests alike, `far-boats-refuse-the-newest` took 878 s: the model waited at each hop
while the hop before fetched deltas. With models first it took 413, before talk was signed. And 107179 did not settle until deltas that no boat was waiting for went last.

The 55 stories settled in 0.63 of the time, by the geometric mean, and two that had never settled now did. A few short ones with no cap took up to half as long again.

Under a cap, pull now moves only what is under 70 kB. So its counting of senders and its backoff went, with three messages, for one fixed slow pace. 60 kB takes up to two thirds longer by that.

The protocol grew all the same, by about 320 lines.

## On fresh seeds

[The radio](../docs/radio.md#leaving-air-for-vessel-control) has the times and the air, from seeds 1000201 and 1000202. Those with no cap, and the 0.2 at a sense of 1.5, are from 1000101 to 1000103.
All are from before the election's changes for fades were merged. At 0.3 and a sense of 1 the two runs took 1.13 and **1.153** times the uncapped mean over the share.
The seeds from 1000101 had given 1.09 to 1.11. But one of them had `sparse` at 30.4% under 0.3 with a sense of 2, and we gave up about 3% for that. One tuning seed there still reaches **30.1%**, with long frames of talk in the rests.

With the election's changes merged, seed 1000301 held the cap at a sense of 1 and 1.5, and under 0.2 at a sense of 2. **Under 0.3 at a sense of 2 it reached 30.4%,** and one of three tuning seeds 30.01%. Both were in the first ten minutes.
In the worse, two senders began each spell about 35 ms apart. We take that for the error that each hop adds as it joins, not yet made up. It is open.

The nine stories that were open in [64](64-a-wider-swarm.md#still-failing) and before all pass. 1001352 has the least slack, at 1,921 s of 2,280. `far-boats-refuse-the-newest` takes 604 s of its 900, where it took 894.
On a dozen other seeds, as the code changed, it took 298 to 880 s, and once 1,041 after a bad probe. It is slow when a delta is the host, and so goes before the model.

Of the swarm's seeds from 4,000,000 to 4,004,999, we ran the 685 on a channel that have a cap and under 100 boats, or large releases and at least eight. 485 have a cap. That was before the last small changes. Four failed, and are open:

| Seed | |
|---|---|
| 4004892 | 22.7% under 0.2. Two schedules went on side by side for minutes, among attackers. Most likely the boats did not know the older one's host |
| 4001044 | No cap. Three models in turn cross a long line, and it settles after 2,008 s of 1,800. It took 1,932 s before, and 1,420 with signed talk alone |
| 4001787 | A boat steps back after a power cut with a detector that confirms late. It does so without these changes too |
| 4001423 | A boat whose every version was corrupt runs its mended factory version 59 s after a rollback. The cause seems to lie in the install, and was not traced |

One run on 30 real daemons, with a whole model under a cap of 0.5 and a sense of 1.5, passed with 40% of the air. The outside check's `capped` work was not run.
