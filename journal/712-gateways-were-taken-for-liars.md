# Gateways were taken for liars

**The problem.** Gateways on a quick backhaul were slower than on a slow one. [Entry 671](671-why-a-slow-backhaul-was-quicker.md) blamed rival schedules, and the part chunks that they leave.
All runs here are of the 300 boats of `coast-9.csv` with 30 random gateways, and 45 MB. A run varies by about 15 s.

| With 1 Gbps, seed 1 | Seconds | Schedules | Parts in a turn besides the longest, in the sixth minute |
|---|--:|--:|--:|
| As it was, with 20 Mbps | 451 | 1 | 0.2 |
| As it was | 578 | 8 | 1.8 |
| Gateways send in order, as boats with a quicker radio do | 636 | 18 | 1.4 |
| Only shore may answer an ask | 537 | 1 | 1.3 |
| **Gateways offer nothing until a schedule comes, or for up to 20 s** | 518 | 1 | 1.9 |
| That, and a plan is charged for each chunk that it leaves unfinished | 520 | 1 | 0.2 |
| That wait, and gateways send in order; all boats do, more strictly | 538; 565 | 1 | 1.3, in the first |
| That wait, and each gateway begins at a chunk of its own; at a new one in each round | 526; 533 | 1 | 0.9; 1.7 |
| Those two, with that charge too | 509; 512 | 1 | 0.1 |
| That wait, and steps twice as long; no learning of interferers | 557; 511 | 1 | |
| That wait, and no check of promises at all | 459 | 1 | |
| That wait, and a boat at hop 1 is never taken to boast | 475 | 1 | |

The rejected rules are on the branches `whole-turns` and `chunk-order`.

## The wrong guesses

The wait leaves one schedule, which every boat joins within 10 s, for up to 207 s before. Refusing asks was not enough, since the asks themselves spoilt shore's probe, and rounds were then a quarter too long for 90 s.

But turns still split with one schedule, so rival schedules were not why. A plan that prefers whole turns ended the splits and gained nothing, so they were a symptom. We then guessed that gateways should send in order, and
when that was worse, that they should not. A slow backhaul does leave each with different chunks, but copying that gained nothing either.

## The cause

The fleet's counters showed it: two neighbours had won the same round 28 times with 1 Gbps, and twice with 20 Mbps. In the trace the stronger was nearly always a gateway. It repeated its claim three times in every step,
and the weaker boat never withdrew.

A neighbour whose first beacon is over four chunks ahead, at the start of a release, is taken to be boasting. Its claims are ignored until it is heard to send. A gateway with a quick backhaul has all 42 chunks by then.
Boats sent beside it, both turns fell short, and boats then learnt of interferers that did not exist.

We first spared every boat that says it is one hop from shore, as gateways do. That failed the test of a signed liar beside shore. So a boat is spared only if it also does not hear shore, and only while the fleet is not wary.
A gateway in shore's range is thus doubted as before. A liar can pose as a gateway. But it could already pass the check by sending one modest beacon first, and it still loses its say after two empty rounds.

## What it gains

Both changes, as they were kept. Seeds 1 and 2 were used to find them, and seeds 4 and 5 were not.

| Fleet | Seed | Before | After |
|---|--:|--:|--:|
| 1 Gbps | 1 | 578 | 446 |
| | 2 | 526 | 455 |
| | 4 | Not played | 479 |
| | 5 | 531 | 471 |
| The same, with shore out of every boat's range | 4 | 557 | 514 |
| | 5 | 529 | 519 |

The wait alone gave 518 and 519 s on seeds 1 and 2. The other change was not timed without it. With 20 Mbps the fleet takes 451 s on seed 1, and 442 s on seed 2 with the wait, so a quick backhaul is now about as good as a slow one.

**What is left.** It is not better, though its gateways have everything from the start. A boat can take one chunk a round, so 42 rounds or 266 s is a bound that no gateway lowers, and boats were receiving in under two rounds of three in the runs where we counted them.
Where shore's radio reaches nobody, the gateways all end their wait together and still start four or five schedules, which costs about 40 s. A lone gateway there simply begins up to 20 s later.
We did not play the archipelago, so the target of 1.1 times the study's model is not shown.
