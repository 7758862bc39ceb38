# The boats around a fall

**The problem.** The verdict missed its aims ([440](440-stories-that-draw-more.md)). We played about 175 stories of 900 boats (`--past --seed 52001`), and read every one that ended badly.

| What went wrong | Releases | Cause | Mended |
|---|--:|---|---|
| A good release is recalled | 3 | Weather came over a region during `check`, and looked like falls at the switch. | Yes |
| | 2 | The last boats on an older release, and a holdback, had baselines of other weather. | No |
| A sick one is missed | 3 | Scattered boats sicken by the clock. | Yes |
| | 6 | An island sickens late. It has a few held-back boats at most, so its reports are a storm's. | No |
| | 1 | A drop of 0.04 on an eighth of the boats, in a storm. | No |
| A good release needs a person | 14 | A long storm, or a fine spell in the baselines, lies over one region. Most wait at 100%. | 5 |
| A sick one does | 6 | It harms some boats, and mostly a gate keeps shore from drawing more. | No |

Among 100 boats, four of the seven false recalls that were then left had one more cause. A local storm lay over two of three canaries, which were compared with boats from all over the fleet.

## Each change alone

These are 200 stories of the same seed for each size, which is about 910 releases. A cell has the good releases recalled, the sick ones missed, and those that need a person. One changed verdict moves all the later releases of
its story, so differences of one or two are chance.

| Change | 12 boats | 30 | 100 | Kept |
|---|--:|--:|--:|---|
| None | 7, 63, 29 | 2, 26, 17 | 10, 14, 22 | |
| Canaries recover from a revert as their controls do | 7, 63, 29 | 1, 26, 17 | 10, 14, 22 | Yes |
| That, and no recovery from a version that scored well | 7, 62, 29 | 1, 26, 17 | 10, 14, 22 | Yes |
| A fall at the switch does not count if veterans share it | 7, 63, 29 | 2, 28, 18 | 7, 14, 22 | Above 30 boats |
| The other stages show a fine spell | 7, 65, 18 | 2, 26, 16 | 10, 15, 20 | Yes |
| Scattered by position, and islands that fall at one age | 7, 63, 29 | 2, 26, 17 | 10, 11, 22 | Only the first |
| All that was kept of those | 7, 64, 18 | 1, 26, 16 | 8, 13, 20 | |
| With the nearest controls as well | 7, 64, 18 | 1, 26, 16 | 4, 13, 20 | Yes |

**Recovery.** A release that was staged just after a rollback, in a squall, was widened before it was recalled. A boat tests its scores after a revert against its newest stage's baseline. A canary had yet to take that one, so it
ended its recovery at once, while its controls measured nothing for five minutes. We first blamed a race between the revert's load and the next switch, and could not make that show.

**Veterans** are the boats that had soaked the release well when another fell. No sickness at the switch can fell them then, and weather does. Our first rule asked whether they had fallen too. That mended the three stories
above, and none of the three on seed 44101, where the veterans' own baselines were of worse weather. They are now also measured from the fallen boat's stage, which mends all six. So that seed is no longer fresh.

**A fine spell** in one stage's baselines was measured by the boats of the other stages too. What those have lost since, without falling, excuses as much and no more.

**Positions** win back the sickness at dusk, which [442](442-a-late-sickness-of-some-boats.md) gave up because mates on the tour need not be close. It takes six held-back boats, since a cause that is not local can scatter too. The rule
for islands that fall at one age saved one release, and the lots already recall an island of 135 in 8 plays of 8, so we took it out. In the simulator, 20 of 64 boats sailed from port into a storm during the holdback, and
neither of two runs recalled the release.

**Three boats** need a person so often because a late fall takes two steady controls. Accepting one before the last stage cut those from 194 to 162 in 1,342 releases, and raised the false recalls from 26 to 37. A wrong
answer costs more than a question, so the rule stays.

## A fresh seed, and the aims

`--past --seed 52777`, with 60 stories of each size, played once after the last change. That is about 265 releases, which is too few to show a small gain.

| Boats | 12 | 30 | 100 | 900 |
|---|--:|--:|--:|--:|
| Before | 1, 22, 3 | 1, 8, 2 | 2, 8, 3 | Only the three wrong ones were replayed, and all were wrong |
| After | 1, 22, 1 | 1, 8, 2 | 1, 8, 3 | 1, 2, 7 |

**The aims are still missed.** Among 900 boats, those three are about 22 wrong verdicts in 2,000 releases, for an aim of 5, and the seven are about 50 that need a person, for 20. Of the 15 wrong verdicts of seed 52001, the
changes mend 6, and of the 7 of seed 44101 they mend 4. We replayed only the flawed stories of those two after the last change.

Most of what is left is a sickness of one island, or a slight one of a few boats, against a long storm over one region. Two dozen held-back boats cannot tell those apart. It would take an experiment, in which shore sends some
of the fallen boats back by lot, and sees whether that helps.

The two scenarios of a squall after a revert and of a late sickness passed on ten fresh seeds each with 140 boats, and on one with 900.
