# Old evidence is not evidence: B1 to B6, B8 and B11 to B13

These bugs pulled against each other, so they were mended as one design. [Rollouts](../../docs/rollouts.md) has its rules and error rates.

- The rules that weigh the counts are as they were. They are now applied twice: to every boat that is unhealthy, and to only those whose word is firm (`accusers.rs`). A recall needs both. Anything less is doubt.
- A promotion also needs what no boat can say of itself: that each stage is still there, and scores as the others do (`promotion.rs`).
- No format changed. Reports and old audit entries read as before; the audit log has two new doubts and a new alert. Boats that run the old program still make B3 to B6 possible, until they are upgraded.

## What it cost

Seconds from `rollout` until it is complete or recalled, in `sim`, with the default stages and soak and a delta of 100 kB. With 100 boats it is the median of five seeds, and with 1,000 one seed.

| Boats | Release | Before | After |
|---|---|--:|--:|
| 100, links | Good | 958 | 957 |
| | Drop of 0.05 | 141 | 101 |
| | Drop of 0.45 | 32 | 42 |
| 100, channel | Good | 957 | 957 |
| | Drop of 0.05 | 132 | 132 |
| | Drop of 0.45 | 36 | 44 |
| 1,000, links | Good | 989 | 990 |
| | Drop of 0.05 | 61 | 61 |
| | Drop of 0.45 | 31 | 41 |

So a deep drop takes one more sample. A drop of 0.05 on three canaries takes from 50 to 270 s either way. A close call on scores adds a minute to a stage.

Comparing scores raises false alerts at 100% where boats differ widely and are few: in 55 good rollouts of 1,000 among 12 boats that differ by up to 0.2. With no allowance for how far boats differ, it was 350.

What was left, and what these fixes broke, is in [the next entry](B-passing-weather.md).
