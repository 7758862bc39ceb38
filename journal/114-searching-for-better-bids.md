# Searching for better bids

## The problem

Even a faultless election took about 840 s on drawn fleets, so the rules themselves had to improve. One run of 1,000 boats costs four minutes of a core, and varies by 25 s.
That is far too slow and too noisy to search with.

## Two models

[114-models](114-models) has both. They are throwaway code, built with `rustc -O --edition 2024`, and they read `fleets/KIND-SEED.csv` as `driftnet-lab fleet` prints it.

- `faultless.rs` makes the election's greedy choice with whole chunks, in 20 ms a run.
- `beacons.rs` plays every beacon with carrier sense, collisions and loss, and has part chunks, fades and physical air. A run takes half a second. Its lists are always true,
  and it has no guard, no reports and no drift.

We searched about 35 constants at once in each, by simultaneous perturbation on paired seeds, over 120 tuning fleets of 1,000 boats.

## What we kept

| Change | Cost of undoing it alone, s |
|---|--:|
| A flatter weight for lag: `e^(0.7 n)` for `e^(1.1 n)` | See below |
| 22 points for a sender that is being fed in this round | 3 |
| Tidiness to the power 3.2, for 2 | 5 |
| A boat in a crowd counts for less: the power 0.85 of its neighbours, for 0.5 | 3 |

Those figures are from the second model on 60 fleets, near the final values, and each is good to about 3 s. The changes work together. A flatter lag alone helps wide fleets by 11 s and costs
narrow ones 6 s, which is why [earlier searches](66-what-the-election-got-wrong.md) left it steep. The points for being fed do what the steep lag did: the relay that has just got a chunk sends next.

| The second model, mean of 11 runs | Old constants | New |
|---|--:|--:|
| The archipelago (4 and 8 runs) | 823 | 802 |
| With a sense of 1.5 | 913 | 887 |
| On physical air | 992 | 948 |
| With fades of 200 ms | 978 | 963 |
| Waterways, with fades of 5 s | 1,028 | 1,016 |

## A plan learnt from past rounds

The bold attempt was to let the fleet learn a backbone and a rhythm, and to bias the bids by that. Each term decays by itself, so a stale plan is forgotten.
The search was free to weigh all of these.

| Learnt term | Result |
|---|---|
| A sender's share of the last ten rounds | The search gave it a weight from 0 to 1.2. With beacons played, a weight of 1 took 824 s for 822 s. |
| A listener's share of them, so that proven relays are fed first | The search liked it, but all the learnt terms together gained under one round. |
| Having won one, two or three rounds ago | The weights stayed near zero, and that for three rounds ago was usually negative. |
| A listener's backlog for the boats behind it, as in backpressure routing | Near zero. |

None was built. The fleet already repeats a good pattern while nothing disturbs it, and after a disturbance the old pattern is the wrong one. The only plan that paid is the coordinator's
[phase](115-the-phase.md).

## Also tried in the second model

| Option | Mean, s | Without it, s |
|---|--:|--:|
| A late claim's score is lowered by what stronger claims jam | 824 | 822 |
| No new claim in the last step, and more patience at first | 824 | 822 |
| A top-up is worth more because it completes a chunk, by a twentieth or a fifth of a round | 837, 842 | 834 |

## What it changed elsewhere

We tuned only on 45 MB, and a test then showed that the flat lag slows a short delta. With 6 MB through a strait in bad weather, 24 seeds took 161.4 s on average, where the old code took 156.5 s.
A lag of 1.1 gave 157.1 s, the old tidiness 159.2 s, and no points for being fed 163.4 s. So the lag now grows with the root of how many times fewer chunks a delta has, until it is about the old 1.1.

On the thin fleet for which the duty cycle was made, no relay now sends two copies even with the duty cycle off: the worst of 24 seeds is 1.82, and 1.74 with it on.
With the phase, the old lag and the old tidiness, it is 1.57 either way. So no test now shows that switch's worth, and its test checks only the promise. We kept it, since it is the only thing that guards the promise of two copies, and one fleet does not show that no other needs it.
