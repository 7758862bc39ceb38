# Stories that draw more, and what each change gave

**The problem.** Two faults of the verdict showed in plain use, and hardly ever in the random stories, whose draws were tied together. A sickness of some boats always came at once, storms ignored rollbacks, noise stopped
at 0.018, and `check` took no time.

The stories now draw who sickens apart from when, at the same frequencies. Half the rollbacks that make most boats revert bring a squall 30 to 150 s later. Noise goes up to 0.02, and three fleets in ten have a `check`
of 10 to 150 s. These are guesses, and they make the stories harder, so no count here compares with [348](348-a-fleet-with-a-past.md).

With the judge of 0.3.0, 200 stories of seed 1 among 900 boats recall 12 good releases of 538. Stories 83, 114 and 147 are the squall after a revert. A late sickness of scattered boats is missed in 4 cases of 6 among 100 boats, but it is
drawn too seldom to count among 900, and deleting the veto alone changes none of those. So it has named stories too, of which 0.3.0 misses 16 in 16.

## Each change alone

`--past --seed 1 --rollouts 200`, which is about 520 good and 390 sick releases for each size. A cell has the good releases recalled, the sick ones missed, and those that need a person. Differences of one or two are chance.

| Change | 6 boats | 12 | 30 | 100 | Kept |
|---|--:|--:|--:|--:|---|
| 0.3.0 | 19, 59, 60 | 12, 54, 26 | 9, 35, 28 | 10, 20, 19 | |
| [The boat chooses no sample](441-no-sample-is-chosen-by-its-value.md) | 19, 59, 60 | 12, 54, 26 | 9, 35, 28 | 10, 20, 18 | yes |
| Shore drops chosen samples | 19, 59, 60 | 12, 54, 26 | 9, 35, 28 | 10, 20, 19 | yes |
| No gaps in a metric | 19, 59, 60 | 11, 55, 26 | 7, 35, 29 | 8, 20, 19 | yes |
| No idle controls for faults | 19, 59, 60 | 12, 54, 26 | 9, 35, 28 | 10, 20, 18 | narrowed |
| A whole baseline after a revert | 19, 59, 61 | 11, 54, 26 | 8, 34, 30 | 10, 20, 19 | no |
| [No veto](442-a-late-sickness-of-some-boats.md), which has the other options | 19, 59, 60 | 12, 54, 26 | 9, 35, 28 | 10, 20, 19 | yes |
| [Two steady controls](443-five-smaller-faults-of-the-verdict.md) | 13, 62, 61 | 10, 56, 28 | 6, 36, 27 | 10, 20, 19 | yes |
| Widened stages beside steady boats | 19, 59, 60 | 12, 54, 25 | 9, 35, 21 | 10, 20, 19 | yes |
| What the lot could have drawn | 19, 59, 60 | 12, 54, 26 | 9, 35, 28 | 10, 20, 19 | yes |
| Doubling a stage | 19, 59, 60 | 12, 54, 26 | 9, 35, 28 | 10, 20, 22 | no |
| Turns for unheard boats | 19, 59, 60 | 11, 54, 25 | 9, 35, 27 | 9, 19, 17 | yes |
| Noise from few steps | 19, 59, 60 | 12, 54, 26 | 9, 35, 28 | 10, 20, 19 | yes |
| Count boats that left with no good soak | 19, 59, 59 | 11, 54, 26 | 9, 35, 28 | 10, 20, 19 | no |

A story of 900 boats takes three seconds, so there we replayed only the 27 that had a flaw, and added the changes in groups. That shows what is mended, and not what is broken. The 12 false recalls fell to 7 without chosen samples,
to 4 without gaps, and to 3 with the rest. Counting boats that have yet to revert was not counted alone.

## Fresh seeds

`--past --seed 44101`, played once, after the last change. There are 150 stories of 900 boats, and 200 of each other size. Each cell has 0.3.0, and then today's judge.

| Boats | 3 | 6 | 12 | 30 | 100 | 900 |
|---|--:|--:|--:|--:|--:|--:|
| Releases | 894 | 913 | 907 | 911 | 899 | 702 |
| Good, and recalled | 30, 15 | 19, 11 | 13, 9 | 5, 0 | 19, 18 | 9, 4 |
| Sick, and missed | 70, 74 | 69, 76 | 62, 62 | 28, 31 | 28, 25 | 3, 3 |
| Need a person | 111, 139 | 63, 64 | 32, 28 | 27, 19 | 18, 18 | 15, 10 |
| Of those, waiting at 100% | 17, 17 | 17, 16 | 16, 16 | 6, 5 | 3, 5 | 11, 7 |

**The aims are missed.** Among 900 boats, that is about 20 wrong verdicts in 2,000 releases, for 34 before and an aim of 5. About 28 need a person, for 43 before and an aim of 20.

- All four false recalls are by the rules for lasting falls, in fleets with a `check` that takes time, and 0.3.0 makes them too. They look like weather that changed during the boats' own checks, but we did not trace them. They are the next thing to mend.
- Two misses are islands that sicken by the clock, which give the reports of a storm. The third is a late, scattered sickness of a release that went straight to every boat, and is not traced.
- Seven of the ten that need a person wait at 100%. In the stories of that kind that we read, a long storm or a lucky baseline lay over one region, and 18 held-back boats were too few to show its weather.

No size has more wrong verdicts than before, but **three boats need a person more often.** We take the cause to be the two steady controls, which such a fleet seldom has. It halves their false recalls, and turns true late recalls into alerts too.
