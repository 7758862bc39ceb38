# The plain rule, for where lots cannot decide

## The problem

Three tosses of four boats give odds of 40 at best, and one toss gives none. In the earlier study, lots alone let 417 of 1,000 sick
releases run on among 12 boats, where the old judge let 261. So one plain rule applies wherever the best possible odds are less than
the square of those that a recall takes: recall when most staged boats, or more than chance explains, fell and stay down while the
others freshly report that they did not. If there are no others, only falls within the soak count.

## What each step gave

Wrong verdicts in 1,000 good and 1,000 sick random stories, on seed 1, as good releases recalled + sick ones that ran on.

| Step | 6 boats | 12 boats | 30 boats |
|---|---|---|---|
| The old judge | 56 + 234 | 16 + 267 | 12 + 262 |
| Each boat judged by its own baseline and its latest report | 122 + 288 | 81 + 320 | 109 + 151 |
| Both sides by one stage's baseline, over one span | 71 + 316 | 32 + 344 | 33 + 255 |
| Boats that heard of the stage late are not compared; earlier stages are also compared with the last; one silent boat is no proof | 38 + 309 | 5 + 340 | 9 + 269 |
| Falls within the soak on a fifth of the boats count, if the rest are steady; slow crashes count | 46 + 273 | 15 + 296 | 10 + 249 |
| Under 60 boats, each turn lasts a soak; faults must last | 37 + 266 | 3 + 291 | 4 + 244 |
| A sixth in place of a fifth; a lone canary gets a second beside it | 8 + 296 | 7 + 264 | 4 + 233 |
| The baseline of the earliest stage among the fallen; 40 s down in place of 80 | 8 + 283 | 10 + 232 | 5 + 214 |

My wrong guess was that the rule would be the easy half. Its first form compared a staged boat's fall since one stage with
another boat's change since a later one, which is a guess at the weather again. Its low count of misses among 30 boats was luck of the
same kind: it recalled in storms, whatever the release.

The second beside a lone canary first left 400 of 1,000 sick releases waiting among six boats, because the first canary's baseline
for the second draw was already sick. The last row mended that, to 115.

## Where this stretches the rule

Entry 75 has since raised the two boats below to three, and replaced the last section.

Once every boat runs the release, the rule as first written has no others. The code then lets boats stand in for them in three ways,
and each must still show the same thing: these fell, and those did not.

- Boats of earlier stages that soaked well can show that a fall within the soak is weather.
- The last stage can show that a fall of the earlier stages is not weather. This counts falls after the soak, and finds a sickness that
  comes with age: among 12 boats, 35 of 97 such releases ran on with it, and 60 without.
- A sixth of the fleet, and at least two boats, that fell within their soaks count as more than chance explains. So two captured boats
  can recall a release in a fleet of twelve or fewer.

Without the last two, fleets of 6 and 12 had more wrong verdicts than under the old judge.

## What it costs

A good release reaches nine in ten of 12 or 30 boats after about 850 s, where the old judge took 540. Three boats need a human far more
often, because one boat's word no longer passes a stage that has fallen, and a canary that is cut off cannot be replaced.

## Power cuts

A storm with a power cut every ten minutes on each of twelve boats recalled 21 good releases in 1,000, where the old judge's test allows 3.
Most were crashes that had added up for an hour, and were dated by a time on the version that crashes had held back. Dating them from the
stage, not counting a few faults where both sides run the release, and never recalling on odds under 20 gave 0. On seed 7 that cost
33 more sick releases that ran on among six boats, and 22 among twelve.

## Two noisy baselines

In `sim`, twelve boats that had only just started recalled a good release, because two had baselines of a sample or two that were 0.04 too
high. Two boats that are under a third of those compared must now have fallen by two drops. Among twelve boats on seed 7 that let 4 more sick
releases run on than entry 72's table shows, for 249 wrong in all.
