# Healthy is shown, and not assumed

A stage used to pass when no rule had proved it sick. Boats with no baseline, soak or report therefore passed, and so did
any fall beside a little haze. One positive test, in `healthy.rs`, replaces `soaked`, `are_well`, `is_low_between_gaps`,
`most_are_low` and `ripe`, and the exceptions for the last stage, an overdue stage and the weather.

## What it costs

`driftnet-lab verdicts --random --seed 2`, with 1,000 stories of each kind, or 300 among 900 boats. Each cell has 0.2.0,
and then this verdict. It was tuned on seed 1. One fault, that of [bug 6.10](bugs/6.10-late-canaries-have-no-controls.md),
was mended after a first look at seed 2, so that seed is not quite fresh.

| Boats | 3 | 6 | 12 | 30 | 100 | 900 |
|---|---|---|---|---|---|---|
| Sick, and missed | 225, 211 | 298, 253 | 236, 224 | 199, 161 | 67, 55 | 0, 0 |
| Sick, and called complete | 147, 130 | 224, 176 | 154, 168 | 134, 99 | 61, 19 | 0, 0 |
| Sick, and needs a person | 293, 300 | 114, 155 | 12, 25 | 24, 74 | 14, 21 | 3, 3 |
| Good, and recalled | 9, 14 | 10, 9 | 5, 9 | 3, 2 | 14, 17 | 0, 1 |
| Good, and unfinished after 80 minutes | 167, 173 | 41, 61 | 25, 26 | 44, 59 | 0, 4 | 0, 3 |

The median good release is at most 10 s slower. Among 900 boats, the slowest in twenty takes 2,720 s for 2,270. Among 12
boats more sick rollouts are called complete, which was not traced.

## What failed on the way

| Trial | What happened | What is done instead |
|---|---|---|
| Neighbours count only in the very span of a fall | Their reports were a minute older, so the end of a lucky spell held all 8 rollouts. | A report that ends earlier counts with its newest slots. |
| Every fallen boat counts towards the 2% | Extra draws are made where the doubt lies, so 12 captured neighbours held 2 rollouts of 6. | Boats of extra draws count among the others, as they were before they switched. |
| Extra draws keep their size | A release that harmed every fifth boat was held at 10%, where the next stage used to recall it. | With three boats down, each extra draw may double the stage, by 16 boats at most. |

Bugs [5.5](bugs/5.5-the-scores-meet.md) and [5.8](bugs/5.8-a-stage-passes-without-its-boats.md) have two more.
