# The verdict

**The problem.** Recall under 1% of good releases, and stop 99% of those that lower scores by 0.05 (σ = 0.02) at the canaries.
A storm lowers every score, two boats may lie, a release may sicken one island only, and shore looks every second.

| Option | What goes wrong |
|---|---|
| A t-test or a sequential probability ratio on pooled scores | One liar reporting 0 moves the mean of 30 by 0.03. It needs every sample at shore. |
| A rank test on each boat's change | Liars have one vote, but nine sick boats among 250 barely move the ranks. |
| **Each boat is up or down by CUSUM, and shore counts them with Fisher's exact test** (chosen) | It needs a threshold for one boat, which is the minimum effect size anyway. |

Every boat starts the same test when the version is first staged, against its own last five minutes. So if the version makes no
difference, being down is independent of being staged, whatever the weather, and that is Fisher's null hypothesis. It also lets a
boat keep quiet until it falls ([17](17-the-way-home.md)).

For repeated looks we took the Haybittle-Peto boundary: 0.001 during the soak and 0.005 at its end. Spending 1% over a
numbered series of looks would leave a few millionths by the sixtieth, which three canaries among 100 boats cannot reach, and
its count would have to survive a restart. Haybittle-Peto promises no exact overall rate, so we measured it.

## Error rates

`driftnet-lab verdicts --seed 2`: 1,000 rollouts of each kind through the shipped gauge, evidence and judge, with the default plan.
The radio is replaced by a delay of 1 to 40 s, and cohorts are plain random samples. Storms last ten minutes. "Held" is still
waiting for the operator after 30 minutes. The rules were settled on seed 1, and this seed was run once.

| Release | Boats | Rolled back at 3% | at 25% | at 100% | Held | Reached all |
|---|--:|--:|--:|--:|--:|--:|
| Good | 1000 | 0 | 0 | 0 | 0 | 1000 |
| Good | 100 | 0 | 0 | 0 | 0 | 1000 |
| Good; boats differ by up to 0.2, and σ = 0.04 | 1000 | 0 | 0 | 0 | 0 | 1000 |
| Good; 2% of health commands fail | 1000 | 0 | 0 | 0 | 0 | 1000 |
| Good; a storm of 0.15 everywhere | 1000 | 0 | 0 | 0 | 0 | 1000 |
| Good; a storm of 0.15 everywhere | 100 | 0 | 0 | 0 | 0 | 1000 |
| Good; a storm of 0.035 everywhere | 1000 | 0 | 3 | 0 | 0 | 997 |
| Good; a storm of 0.15 over 135 boats | 1000 | 0 | 4 | 0 | 0 | 996 |
| Good; a storm of 0.15 in the last soak | 1000 | 0 | 0 | 0 | 0 | 1000 |
| Good; two of nine canaries lie | 300 | 0 | 0 | 0 | 0 | 1000 |
| Good; two boats of the second stage lie | 100 | 0 | 0 | 0 | 0 | 1000 |
| Good; six boats anywhere lie | 1000 | 0 | 0 | 0 | 182 | 818 |
| Drop of 0.05 | 1000 | 1000 | 0 | 0 | 0 | 0 |
| Drop of 0.05 | 100 | 1000 | 0 | 0 | 0 | 0 |
| Drop of 0.05; two of nine canaries lie | 300 | 1000 | 0 | 0 | 0 | 0 |
| Drop of 0.05; a storm of 0.15 from the start | 1000 | 1000 | 0 | 0 | 0 | 0 |
| Drop of 0.03 | 1000 | 1000 | 0 | 0 | 0 | 0 |
| Drop of 0.01 | 1000 | 0 | 0 | 0 | 0 | 1000 |
| Drop of 0.05 on an island of 135 | 1000 | 598 | 402 | 0 | 0 | 0 |
| Drop of 0.05 on an island of 36 | 1000 | 22 | 900 | 0 | 77 | 1 |
| Drop of 0.05 on an island of 14 | 100 | 35 | 720 | 0 | 0 | 245 |
| Half its health commands fail | 1000 | 1000 | 0 | 0 | 0 | 0 |
| Does not load | 1000 | 1000 | 0 | 0 | 0 | 0 |

After the two fixes that the second independent check brought, seed 31877 gave much the same. The rows that were worse: 2 good releases
recalled among unlike boats, 5 in the storm of 0.035, and the sick islands of 36 and 14 reached everyone 3 and 293 times.

[A later change](44-a-quorum.md) gave small stages a margin, and added rows for 5% of the boats lying.

The weak rows:

- **Six liars** who are down only on the new version hold 18% of rollouts at 25%. They recalled none.
- **Small islands.** With two or fewer of its boats in the stage, an island looks exactly like the two liars that must be forgiven.
  Shore's real cohorts are spread more evenly than these ([19](19-shore-alone.md)). In whole simulations with a drop of 0.05, islands of 36 and
  84 boats among 1,000, and of 14, 14 and 34 among 100, were each rolled back by the 25% stage (one run each).
  Over [many seeds](34-musters-and-shouts.md#small-sick-islands), an island of 14 slipped through 6% of the time.
- **Fewer than nine canaries**, or a version sent straight to 100%, have no such margins. A storm during that soak recalls it.

## What we got wrong

| First version | Seen | Now |
|---|---|---|
| In the last soak, any wide fall is the version's | A storm then recalled 60 good releases of 60 | Boats of earlier stages are compared with the newcomers |
| That comparison left out newcomers that had not switched yet | A storm that was already blowing made the old hands look worse: 42% recalled. Our first fix guessed at another cause, and made it 65% | Both sides count, switched or not: 0 of 1,000 |
| Too few down to prove anything means wait | An island of 135 has about four canaries, and 20% of its sick releases waited at 3% for ever | After the soak, shore widens to get more evidence, but never past 50% |
