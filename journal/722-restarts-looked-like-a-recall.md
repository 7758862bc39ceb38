# 722. Restarts looked like a recall

**The problem.** If a tenth of the boats lose power for 20 s in each minute, a delivery should take at most 1.15 times as long. [It took 1.34](184-slips-and-reboots.md#reboots), and had since become worse:
`reboots-channel` took 1,123 s with seed 1, for 653 when calm. Earlier entries blamed the repairs and the split turns. **Those were not the cause.**

We worked on 130 of that scenario's 300 boats, which take 654 s when calm. A run varies by about 50 s.

| | Seeds 1 to 3, s | Mean | Against calm |
|---|---|--:|--:|
| Before | 900; 968; 943 | 937 | 1.43 |
| A boat that has just started listens before it probes | 992; 823; 937 | 917 | 1.40 |
| That, and a download pauses only for a verdict's polls | 800; 796; 771 | 789 | 1.21 |

On fresh seeds 7211 and 7212 it takes 810 and 814 s, for 939 and 946, which is 1.22 times a calm 667 s, for 1.41. The whole scenario gains less: seed 76001 takes 877 s for 998, which is **1.35 times** its calm 648 s. That one run was not traced.

## How it was found

Every listener of some turns reported the same low share of symbols, near 0.4, and the coordinator then made rounds up to 14.8 s long. So we took the fault apart:

| In place of the power cut, with the first fix | Seconds |
|---|---|
| The boat is deaf for 20 s | 737; 776 |
| It restarts after one second | 915; 796 |
| Its schedule and all that the election knows are wiped, with no restart | 692; 731 |
| The power cut, but nothing is staged | 753; 756 |

Missing 20 s of chunks cost little, and so did the election's amnesia. The stage cost most, which pointed at reports.

**The cause.** A staged boat with three faults counts as unhealthy, even before it has switched, and power cuts are faults. Shore polls every boat that has restarted, to see whether it has a clone. A list that named three unhealthy boats and
polled any boat was taken for a recall in the making, and every sender paused for three seconds. That is half of a turn, as often as every ten seconds, and it left every listener with half a chunk.

**The fix.** The boats that a verdict polls are also on the list of those awaited, and one that has only restarted is not. So a download pauses only if a polled boat is awaited. The list's format is the same, and a shore on 0.3.0 already writes it so.
Boats on 0.3.0 still pause. The tests of recalls beside a download pass unchanged.

**A second fault.** Boats that restarted together asked each other for chunks before they had heard an election, and the one that was asked began a probe at full rate. There were 15 such probes in one run, and one took up to 300 slots from a turn.
A boat now listens for two rounds after it starts before it probes or answers for a large chunk. Shore does not wait. No turn lost air that way afterwards, but the gain alone is within the noise.

## What failed

All of these were played before the cause was known, so the pauses may have hidden a small gain. The code is on the branch `harsh-air-experiments`.

| Attempt | Seconds |
|---|---|
| Count the symbols of held chunks as heard. We had guessed that they passed for loss, but they were counted already. | The same to the second |
| Prefer a plan that finishes its chunks (`K2`) | 1,001; 852 |
| Begin no chunk that the turn cannot finish (`K12`) | 973; 904; 998 |
| A boat that has restarted claims less importance while it is behind those abreast of it (`K3`) | 975; 844; 1,025 |
| That, with the first fix | 934; 818; 888 |
| Such a boat does not tell of its part chunks (`K11`), with the first fix | 936; 818; 901 |
| With the first fix, and without the check on promises; on progress; the duty cycle; subtrees' weights; interferers (seed 1) | 974; 940; 950; 967; 992 |

## What stands in the way

The target is still missed. Boats that are only deaf for as long take 1.13 to 1.19 times the calm run, and so do restarts with nothing staged, so the target is about the bound for today's repairs.
Some pauses probably remain, when a restarted boat is awaited too: on 22 boats of which four keep restarting, 20 MB took 470 s before, 434 now, and 394 with nothing staged.
To end them, a list would have to say whether any unhealthy boat runs the version on trial.
