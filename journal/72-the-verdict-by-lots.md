# The verdict by lots

## The problem

The old judge guessed at the weather from the scores themselves, with a rule for each story that had fooled it. In 1,000 good and
1,000 sick random stories of 900 boats it was wrong 89 times, and 99 rollouts needed a human. It almost never recalled a model that
fails only at night.

## The decision

Shore draws each canary by lot from a group of neighbours, and asks whether the boat that got worse is the one that was drawn. Weather
does not know the lot. The test comes from an earlier study. Entry 73 has what it took to make it fair on real reports, and entry 74
the plain rule for where lots cannot decide.

## Measured

`driftnet-lab verdicts --random --seed 31 --boats 3,6,12,30,100,300,900`, played once, after the changes of entry 75 and on a seed that
nothing was tuned on. Each cell is the old judge, and then the new. The next section explains the rows. The later changes to reverts
and to asking while a delta moves are not in these figures.

| Story | 3 | 6 | 12 | 30 | 100 | 300 | 900 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Good | 127 → 17 | 56 → 7 | 10 → 4 | 11 → 1 | 16 → 3 | 16 → 6 | 30 → 0 |
| Sick: all at once | 23 → 26 | 8 → 16 | 2 → 4 | 5 → 0 | 1 → 0 | 1 → 0 | 0 → 0 |
| Sick: crashes | 0 → 10 | 0 → 11 | 2 → 13 | 0 → 3 | 0 → 0 | 0 → 0 | 0 → 0 |
| Sick: creeping | 9 → 3 | 5 → 5 | 5 → 5 | 6 → 2 | 2 → 0 | 0 → 0 | 2 → 0 |
| Sick: fails | 7 → 1 | 1 → 3 | 2 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |
| Sick: island | 84 → 46 | 71 → 87 | 75 → 72 | 85 → 77 | 47 → 59 | 19 → 21 | 6 → 2 |
| Sick: kills | 20 → 16 | 5 → 3 | 10 → 10 | 12 → 4 | 7 → 0 | 6 → 0 | 2 → 0 |
| Sick: late by age | 62 → 30 | 39 → 40 | 27 → 27 | 21 → 7 | 14 → 1 | 13 → 0 | 16 → 1 |
| Sick: late by clock | 95 → 70 | 46 → 57 | 67 → 67 | 75 → 76 | 54 → 4 | 57 → 2 | 49 → 0 |
| Sick: scattered | 74 → 54 | 57 → 65 | 60 → 53 | 51 → 36 | 8 → 40 | 4 → 18 | 2 → 7 |
| **Wrong in all** | 501 → 273 | 288 → 294 | 260 → 255 | 266 → 206 | 149 → 107 | 116 → 47 | 107 → 10 |
| **Need a human** | 26 → 400 | 123 → 145 | 101 → 27 | 45 → 7 | 99 → 11 | 91 → 8 | 84 → 2 |
| Median s until a good one is on 90% | 550 → 690 | 1160 → 1240 | 540 → 840 | 520 → 830 | 1010 → 1070 | 880 → 1040 | 940 → 1060 |
| Median s from first harm to recall | 240 → 270 | 90 → 550 | 210 → 210 | 165 → 210 | 210 → 200 | 155 → 210 | 115 → 170 |
| Mean harm, boat-minutes | 62 → 77 | 58 → 89 | 134 → 126 | 307 → 221 | 530 → 131 | 1505 → 200 | 3766 → 255 |

**These aims are missed.** Among 900 boats 10 verdicts are wrong, where the aim is 5. Among six boats the new judge is wrong 294 times and the
old 288, and among twelve they are level. Three boats need a human in 400 stories, where they did in 26. From 100 boats up, a sickness on
scattered boats runs on more often than it did.

The named stories, on the same seed, with `--rollouts 60 --only captured` and `--rollouts 100 --only "Drop of 0.45"`:

| Story | Boats | Wrong of 60 | Need a human |
|---|--:|--:|--:|
| Good; 12 captured boats anywhere | 900 | 3 → 0 | 26 → 0 |
| Good; 12 captured neighbours | 900 | 0 → 0 | 36 → 0 |
| Good; 24 captured neighbours | 900 | 50 → 56 | 10 → 0 |
| Drop of 0.05; 12 captured boats, or canaries, flatter | 900 | 0 → 0 | 0 → 0 |
| Good; a captured relay drops all, or the staged boats, or picks reports in a storm | 900 and 30 | 0 → 0 | 0 → 0 |
| Good; a captured relay hides the fallen controls in an uneven storm | 900 and 30 | 1 at each size | 0 |

**So a captured relay can still cause a recall,** about once in 60 severe storms. The old judge was not played in that story. A relay's silence alerted every time.
A fall of 0.45 is recalled after a median of 150, 190, 200, 180 and 170 s among 900, 100, 30, 12 and 3 boats, where the old judge took
70, 155, 130, 140 and 115. One in twenty takes 260 s or more in the fleets of 100 or fewer, so they miss the aim of three minutes.

## First measured

`driftnet-lab verdicts --random --seed 7 --boats 3,6,12,30,100,300,900`, with 1,000 good and 1,000 sick stories at each size. The stories
have the study's frequencies. Each cell is the old judge, and then the new. A good release is wrong if it is recalled, and a sick one if
it harms a boat and still reaches all. Commit dc4a90d7 plays the old judge in the same worlds, with `--cusum`. The old judge is given
every score of every boat, and the new one only the reports that it would get, less 5%.

| Story | 3 | 6 | 12 | 30 | 100 | 300 | 900 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Good | 109 → 13 | 72 → 11 | 5 → 14 | 14 → 1 | 7 → 6 | 19 → 2 | 25 → 0 |
| Sick: all at once | 20 → 15 | 5 → 19 | 4 → 2 | 2 → 0 | 2 → 0 | 1 → 0 | 2 → 0 |
| Sick: crashes | 0 → 11 | 0 → 11 | 1 → 16 | 0 → 4 | 0 → 0 | 0 → 0 | 0 → 0 |
| Sick: creeping | 5 → 7 | 2 → 4 | 3 → 5 | 5 → 1 | 3 → 0 | 1 → 0 | 2 → 0 |
| Sick: fails | 5 → 3 | 0 → 2 | 1 → 2 | 1 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |
| Sick: island | 105 → 56 | 65 → 78 | 112 → 82 | 67 → 66 | 44 → 64 | 29 → 36 | 4 → 0 |
| Sick: kills | 10 → 9 | 2 → 5 | 14 → 8 | 6 → 6 | 4 → 0 | 2 → 0 | 3 → 0 |
| Sick: late by age | 69 → 42 | 51 → 47 | 32 → 32 | 19 → 3 | 15 → 1 | 12 → 1 | 6 → 0 |
| Sick: late by clock | 77 → 74 | 51 → 57 | 65 → 69 | 94 → 93 | 49 → 1 | 73 → 5 | 47 → 0 |
| Sick: scattered | 70 → 50 | 42 → 52 | 54 → 15 | 49 → 32 | 15 → 44 | 4 → 23 | 0 → 8 |
| **Wrong in all** | 470 → 280 | 290 → 286 | 291 → 245 | 257 → 206 | 139 → 116 | 141 → 67 | 89 → 8 |
| **Need a human** | 21 → 353 | 115 → 141 | 60 → 24 | 58 → 6 | 138 → 6 | 84 → 1 | 99 → 1 |
| Median s until a good one is on 90% | 540 → 620 | 1240 → 1230 | 550 → 850 | 520 → 810 | 970 → 1040 | 890 → 1000 | 920 → 970 |
| Median s from first harm to recall | 205 → 250 | 90 → 450 | 210 → 220 | 160 → 220 | 215 → 210 | 160 → 210 | 115 → 170 |
| Mean harm, boat-minutes | 57 → 73 | 55 → 85 | 137 → 123 | 323 → 236 | 499 → 129 | 1672 → 311 | 3476 → 312 |

The constants were tuned on seed 1. The columns from 100 boats up were measured before the last changes to the plain rule and to how
crashes are dated. Those changes were made after seeing seed 7, so the small fleets were played again on seed 8: 456 → 272, 302 → 296,
279 → 246 and 267 → 210 wrong among 3, 6, 12 and 30 boats. Among six boats the two judges are level, within chance.

**The aim of at most 5 wrong among 900 boats is missed: there are 8.** Seed 1 gave 5. All eight are sicknesses on scattered boats, and
all eight alert. Those that were traced on seed 1 were on under a fifth of the fleet, which takes a run of over 100 tosses, all heard
within three minutes. The study's model had 2, with a shore that held every boat's log and no guard against a relay.

A fall of 0.45 is recalled 160 s after the first boat of 900 is harmed, and in 180 to 230 s (medians) in fleets of 100 or fewer, where
most canaries must first get the delta. The fleet of 900 sends 4 reports a second on average, of which 1.5 are heartbeats.

## Tuning

| Change | Effect on seed 1, 900 boats |
|---|---|
| Odds of the fleet's size for a recall, in place of twice that | Kept. No good release of 1,000 was recalled, nor any of 60 with twelve captured neighbours. Its gain was not measured by itself |
| A missing toss costs 0.5 in calm weather in place of 1, doubt begins at the power 0.5 in place of 0.6, and shore asks sooner | Kept, though it gained nothing that can be told from chance: 5 wrong before and after, and 2 more that need a human |
| Turns of 120 s in place of 90 | With the cut to whole slots, a good rollout took 30 s longer. A 90 s turn leaves about one whole slot to compare |

## What is left

- Entry 75 has what has been mended since the first measurement.
- The crate has about 3,500 lines without stepping back, and 60 constants, with the boat's side and the draws. That is no smaller than the
  old judge. What has gone is the judge's state, and its rules for single stories.
