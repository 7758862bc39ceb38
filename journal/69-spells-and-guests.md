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
and lost 100: the first hop was left with a part, and about one turn in twelve from then on had to top one up. We first blamed the pause for that, and so a boat that has heard of no lateness does not pause.
We kept that, and have not measured it alone.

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
while the hop before fetched deltas. With models first it took 413. And 107179 did not settle until deltas that no boat was waiting for went last.

The 55 stories settled in 0.63 of the time, by the geometric mean, and two that had never settled now did. A few short ones with no cap took up to half as long again.

Under a cap, pull now moves only what is under 70 kB. So its counting of senders and its backoff went, with three messages, for one fixed slow pace. 60 kB takes up to two thirds longer by that.

The protocol grew all the same, by LINES lines.

## On fresh seeds

FRESH
