# 741. A baseline of one sample

## The problem

Swarm seeds 3000000034 and 1000710048 recalled a good release on a track of one boat, from noise alone. Both had been put down to chance.

A boat that hears of a stage while its present version is still in doubt measures the new release against the better of two levels: its
own now, and its baseline from before the version in doubt. That keeps a sick version from making the next look well. But the earlier
baseline is of one or two samples if its stage came just after a start, and it is then often the better by luck. The boat took that level, and went on
telling shore the number of samples of the mean that it had thrown away. So the test for noise took one sample for ten.

## What we tried

`verdicts --past --boats 2,3,8 --rollouts 600 --seed 741` gives the same table, to the last figure, with each of the first four rows below. Those
stories never stage a release just after a start, so they show that nothing else changes, and cannot show a gain.

We therefore counted on one boat in the simulator, on seeds from 1001. Version 2 is staged 35 s after the start, and version 3 is staged 106 s later. In the sick
stories both versions score 0.85 for 0.95, and the gap is 46 s or 106 s.

| | Good, recalled of 600 | Sick after 46 s, recalled of 100 | Sick after 106 s | 3000000034 | 1000710048 |
|---|--:|--:|--:|---|---|
| Before | 18 | 88 | 82 | fails | fails |
| **The level keeps its own count of samples** | 3 | 90 | 86 | passes | fails, after 420 s for 85 |
| And a thin level is dropped unless the gap is beyond noise | 1 | 90 | 61 | passes | passes |
| The same, at two thirds of that bar | 3 | 89 | 80 | passes | passes |

The last row passes both seeds, and is worse on the counts, so it is a rule for one story and was left out. Dropping every thin level, however few
samples the new one has, recalled 9 sick releases of 40 where the others recalled 39.

**The wrong guess** was that the noise is underestimated from few steps. Doubling `TELLING_STEPS` passed neither seed, and missed three more of 3,522 sick releases
in the stories with a past, for no fewer false recalls.

## What is left

In 1000710048 the one sample is 1.00, where the boat's level is 0.95. Shore looks again every few seconds, and after seven minutes it finds a dozen slots whose
noise happens to be small. A level from an earlier stint, or one taken after a rollback, still has no count of its own. Those are means of up to five minutes.
