# Five minutes are not the climate: T1, T2, W2 and the rest of B1

All four came from one assumption: that a baseline is what its boat usually scores. It may be of a storm or a lucky spell, and the canaries' is fixed sooner than the others'.

- **A boat keeps its usual score beside its baseline,** while the two differ (`reports/trial.rs`). If the baseline is the lower, the boat must get back to the usual score to have soaked. If it is the higher, it must last, or it is given up.
- **Shore compares each boat with itself** as well as with the others (`promotion.rs`), and asks the canaries before it puts a fall down to weather (`accusers.rs`).

Reports are as they were. The checkpoint on a boat's disk is a new kind of entry, and the old kind is still read.

## What was tried

| | Of 1,000 rollouts |
|---|---|
| Giving a rise up ten minutes after the boat fell | 32 recalls of a *better* release. Its boats fell later than the others, and so were still unhealthy when those were well again. The time now runs from the first low scores |
| The same five minutes for a rise to stand, on either version | 2 good releases recalled, when the spell ended just then and only the canaries' rise stood. On the new version it now takes six |
| Holding gains against the others' lowest quarter, with the wider of the two groups' spreads | 2 sick releases reached every boat. It is now the median, and the larger group's spread |

The usual score is not simply made the baseline. Every boat would then be unhealthy in a storm, and a version that scores less still could not be recalled until it cleared.

## How it was measured

The table's rows of up to 100 boats were played again in full. The larger ones were played with the first 200 rollouts of each, and differed only by chance, but for fewer false alerts among boats that differ. They have since been played in full, and every figure was the same.
On twelve real daemons, a lucky spell ended in a complete rollout, and W2 and a drop of 0.05 among boats that differ in a recall.

## What it cost

- A rollout that is begun within an hour after scores fell by twice `--drop` waits until they are back, and alerts after 15 minutes. If they have fallen for good, and the new version does not mend it, you must `promote`.
- A drop that such a storm masked is held with an alert, and seldom recalled, since the canaries neither fall nor soak.
- A lucky spell costs a good rollout ten minutes. At 100% it alerts for as long, as any fall of the later boats does.
- A boat that falls within six minutes of a rise accuses the version for ten minutes only, and not at all once it restarts. After that only the comparison of scores holds the stage.
- What boats scored before the first stage is only in shore's memory. After a restart it goes by their baselines, and a small drop can hide among boats that differ again.
- No other verdict takes longer, but for [W2](W2-a-fall-is-put-down-to-a-storm.md)'s, which had not come at all.

## An independent check

It played boats with two hours of memory, which the table's stories hardly have. The usual score had caused [I1](I1-a-storm-that-is-over.md), [I2](I2-a-release-that-nearly-mends-a-fall.md) and [I3](I3-a-storm-that-eases-and-returns.md).

It also drew weather at random: up to four changes among falls of 0, 0.05, 0.1 and 0.25, from 100 minutes before the stage to 25 after, over 12 to 100 boats. That found [I6](I6-promoted-as-a-storm-clears.md).
Before that fix 2 good releases of 10,000 were recalled, and 17 drops of 0.05 in 6,000 reached every boat with no alert. After it none of 12,000 did, and 11 did with an alert. Those were [I7](I7-promoted-as-a-storm-begins.md), of which 2 are left. [I8](I8-a-second-rise.md) was among the recalls.

A second check drew such weather again, with half of the changes from ten minutes before the stage on. Among 12 and 30 boats, 10 good releases in 12,000 were recalled, and 3 drops of 0.05 in 12,000 reached every boat, 2 of them with no alert at the end.
In most of those recalls the weather had changed by 0.05 or 0.1 within five minutes before the stage, so that the baselines were a mix. Every boat then sits about one drop under its own, on any version, and raises its alarm by chance. Sooner or later most of the canaries have, and few of the others.
The two groups' scores were alike, but a recall does not ask that. It was left, since that is within the table's 0.4%, and canaries that always score more can be sick at the others' level.

Those three drops could not be played again. Weather that was drawn in the same way gave 10 in 30,000, and the nine that were traced were all [I7](I7-promoted-as-a-storm-begins.md).
