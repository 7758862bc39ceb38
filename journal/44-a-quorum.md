# How many boats it takes to recall a release

**The problem.** A rig test that had always passed failed: one captured boat among three got a good release recalled. Honest
boats hold their reports back while a release moves, so for 20 s shore had heard only the liar, and judged by "one of one". [The verdict](18-the-verdict.md)
had a margin against liars only from nine staged boats up. We had seen one such recall before, and had filed it as a corner.

## What can be had

Shore sees reports, not scores. So some cases cannot be told apart by any rule:

| These look alike | So |
|---|---|
| The only canary lies; the only canary is sick | A stage of one boat is believed. It is the operator's choice, and the command warns of it |
| Two of three canaries slander; two are sick and the third flatters | No verdict from these three can be right in both. It takes another witness |
| One boat in twenty lies once it is staged; the release sickens one boat in twenty | Shore recalls both. A good release can be published again, and a sick one at sea does harm |

## Options

| Option | What goes wrong |
|---|---|
| Wait until every staged boat is heard | One dead boat keeps a sick release running |
| Never believe two boats | With 5% of 100 captured, one of three canaries is in 14% of rollouts. A sick release would then go to 25 boats |
| Believe no number that 5% captured could supply | That is about 22 of a stage of 250, and an island of 36 has 9 boats in it |
| Believe accusers that lie together on the chart | A boat names its own neighbours, so liars can claim to be an island |
| **A quorum, and a fresh canary for a split** (chosen) | Shore signs a stage of one or two boats more that the operator did not name, within the next one that they did |

The quorum is three boats, or most of a stage of fewer than four. It goes by the boats that the stage *includes*, so no timing or loss
changes it. One liar is forgiven among five staged boats, and two among nine. If two of three or four canaries stay down for 4 minutes, a rollout stages one more boat. A release
that sickens all its canaries never gets that far, unless one of them is silent or slow.

## Measured

`driftnet-lab verdicts`, 1,000 rollouts of each kind. "Before" has the quorum alone, on seed 1. "After" is seed 2, run once.

| Release | Boats | Recalled, before | after | Held, before | after |
|---|--:|--:|--:|--:|--:|
| Good; two of three canaries lie | 100 | 1000 | 0 | 0 | 0 |
| Good; 5% slander from the start | 100, 240, 1000 | 0, 2, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Good; 5% slander from any moment | 100, 240, 1000 | 1, 6, 0 | 0, 0, 0 | 26, 65, 84 | 3, 5, 8 |
| Good; 5% lie only once staged | 100, 1000 | 104, 997 | **99, 995** | 0, 3 | 0, 4 |
| Drop of 0.05; 5% flatter | 100 | 1000, 5 of them at 25% | 1000, 7 at 25% | 0 | 0 |

Slanderers drawn at random are in and out of a stage alike, which is Fisher's null hypothesis. So their chance of a recall is small, and not nil.
Fewer are held because a stage must now stand out from the others' rate by two standard deviations. The price: on seed 2, a sick island of 36
reached everyone 4 times in 1,000, where it had once. No other row of [the first table](18-the-verdict.md#error-rates) got worse by more than one rollout, counting
recalls of good releases and sick ones that reached everyone, except the island of 14: 247 against 245.

In whole simulations, with the default plan and 5% of the boats captured at random, half of the runs on each radio:

| All of them | Fleet | Runs | Result |
|---|---|--:|---|
| slander a good release | bay, isles, Kestrel | 30, 4, 2 | It reached every honest boat. The stage of 100% was signed after 602 to 769 s |
| flatter one that scores 0.05 less | bay | 60 | Rolled back every time. At most three honest boats ran it in 59 runs, 11 of which drew a fresh canary. **In one it reached the stage of 25%**, and 22 ran it |

## What we got wrong

| First version | Seen | Now |
|---|---|---|
| A split was timed from when two canaries went down | As a storm ended it drew a fourth canary, and 12 good rollouts in 1,000 ran out of time | Time in a storm does not count |
| The fresh canary settled it, whoever it was | One good release in 1,000 was recalled among slanderers, where none had been. We take it that the fresh one was a slanderer too | A boat that was down before it was staged settles nothing |
| The ban in the same rig test was certain | It was missing in 3 of 18 runs, and 11 of 100 simulated ones on `links`. The polluter had been shunned as slow before it signed for anything | A test of its own waits for the ban, with the polluter as the only provider |
