# 900. Where the time goes beside vessel control

The aim was to bring the main job beside other traffic within twice its limit, and to keep control's limits in every run. **Neither was reached.** A cap, a wrong rate and restarts
are quicker or safer than on 0.4.0. The plain case at 5% is 2% slower, or 5% with gates, and air that is like the real thing is 40 to 50% slower.

Every figure is simulated, of 45 MB to 1,000 boats, unless it says otherwise. `bench/beside_control.py` plays the cases. [Entry 901](901-the-main-job-beside-control-on-real-daemons.md) has real daemons.

## Before and after

These are single runs of `sim --explain` on `driftnet-lab fleet convoys --seed 96100`, with that seed and 5% of `even` traffic. We did not make this table after each change, since all were built side by side.

| | e2039a34 | With every change |
|---|--:|--:|
| **The last boat, s** | **2,108** | **1,943** |
| The limit, by `driftnet-lab yardstick` | 877 | 877 |
| Times the limit | 2.4 | 2.2 |
| The manifest: half, 90% and all of the boats | 1.5, 2.2, 5.0 | 1.5, 2.6, 4.4 |
| A first symbol | 59, 88, 118 | 59, 87, 135 |
| The whole delta | 1,869, 1,944, 2,108 | 1,841, 1,884, 1,943 |
| The long tail | 164 | 59 |
| **Until 90% held it, the rounds of the average boat** | | |
| Sending | 0.9% | 0.9% |
| Receiving something that it needed | 32.5% | 32.4% |
| Waiting, while it heard a chunk that it had | 53.2% | 59.7% |
| Waiting, while senders collided | 6.3% | 1.1% |
| Waiting, with no sender in range | 3.5% | 3.8% |
| Finished | 3.5% | 2.0% |
| **The same time, by the airtime of symbols that it** | | |
| Sent | 0.5% | 0.5% |
| Heard, of chunks that it lacked | 9.8% | 10.2% |
| Heard, of other chunks | 23.4% | 24.4% |

The other two thirds of the air are rests, spoilt symbols and rounds with no sender. Computing takes under 1% of a real daemon's time. This fleet gained 8%, which the means below do not bear out.

**The last boat** was the same in both runs. It lies at hop 9 with one neighbour, and had no more work than the others. It waited for the hops before it.

**A third of the rounds are useful, which is all that relaying allows.** So the time is in their length: the rests take 42%, and each round must suit [the worst link](950-rounds-on-poor-links.md).

## Old and new, in turn

Release 0.4.0 and 3d6dc9b4 played the seeds 96201 to 96203 in turn, on a machine that ran nothing else. That commit lacks only the short rests, which need a cap.
The new program's run of 96202 passed our limit of ten minutes, where its others took 552 and 572 s. It was played again afterwards, without two radios and the trickle.
A cell has the mean and the worst seconds, and the runs that broke a limit on control or on copies.

| Case | Runs | 0.4.0 | Now |
|---|--:|---|---|
| A silent channel | 30 | 818; 910; 0 | 810; 876; 0 |
| Two radios | 8 | 460; 505; 0 | 459; 513; 0 |
| A trickle of 1% | 2 | 1,484; 1,514; 0 | 1,516; 1,516; 0 |
| `even`, 5% | 30 | 1,787; 2,193; 4 | 1,825; 2,304; 6 |
| The same with gates | 12 | 1,114; 1,268; 1 | 1,173; 1,454; 3 |
| `even`, 10%, on 96202 only and not in turn, against e2039a34 | 4 | 2,738; 3,068; 4 | 2,631; 2,957; 4 |

The means at 5% were 1,785, 1,799 and 1,776 s before, and 1,846, 1,817 and 1,812 now, so each seed is slower. With gates each is too, by 3 to 7%, and the worst boat rose from 9.8 points to 13.8.
We did not trace that. The marks that time the rate take about 1% of the air. The ten fleets of [780](780-the-figures-of-0.4.0.md), which averaged 1,932 s, were a harder draw than these.

## The hard cases

Each is one run. A cell has the seconds, the points that control loses in its worst minute, those of the worst boat, and the busiest link's copies. Bold figures miss a limit.

| Case | Seed | Before | Now | Target, s |
|---|--:|---|---|--:|
| A cap of a half | 96500 | 4,534; 0.7; 2.3; 1.78 | 3,403; 2.0; 7.4; 1.88 | 2,400 |
| Half the stated rate | 32990001 | 5,719; **31.9; 75.8; 2.17** | 3,941; 3.0; 7.7; 1.89 | 3,600 |
| | 96500 | | 4,437; **5.7; 14.1**; 1.99 | |
| Restarts | 32990001 | 2,772; 1.5; 8.9; 2.00 | 2,521; 1.4; 7.9; **2.03** | 2,400 |
| | 96500 | | 2,734; 2.2; **10.1; 2.15** | |
| Physical air | 96500 | 2,199; 2.2; **20.1**; 1.78 | 3,126; 0.8; 5.4; **2.08** | |
| The sea, with relayed traffic | 32990001 | 3,143; 1.3; none; 1.73 | 4,804; 0.8; none; **2.08** | 2,500 |
| The slowest known convoys, at 5% | 89205 | 2,719, with **2.44** copies | 2,911; 2.2; 6.5; **2.64** | 2,200 |

The runs of half the rate and of the sea before are an independent check's, on 0.4.0. The others are of e2039a34, whose transfer is the same. Restarts on seed 96101
[fell from 3,838 s and 44.5 points](951-restarts-beside-other-traffic.md) to 2,149 and 2.9, with one fix alone. No target is met.

## Why physical air and the sea got slower

Where radios sense further than they decode, senders defer to each other, and two mechanisms now hold them back. We switched each off in turn, with
[a patch](900-each-mechanism-off.patch) to ebaa9472. A cell has one run each of 9 MB to 150 boats, for convoys, patrols and survey with seed 771.

| | Physical air: seconds | Worst boat | The sea: seconds | 99% of hops wait, ms |
|---|---|---|---|---|
| Both | 408, 406, 537 | 5.3, 6.5, 7.3 | 653, 571, 870 | 81, 86, 77 |
| No [timing of the rate](920-the-true-rate.md) | 364, 375, 477 | 5.4, 6.2, 5.4 | 660, 569, 821 | 78, 71, 81 |
| No [word of spills](910-listeners-find-senders-in-the-rests.md) | 519, 416, 630 | 13.3, 8.0, 11.5 | 641, 602, 725 | 96, 98, 117 |
| Neither | 412, 380, 478 | 8.3, 4.7, 12.3 | 656, 547, 718 | 98, 106, 107 |

**The word of spills earns its cost.** Without it the worst boat breaks its limit on physical air, and every hop's wait does at sea.

**The timing of the rate costs a tenth on physical air, and buys nothing while the rate is right.** A sender that defers looks slow, so its trials last and hold symbols back. At 1,000 boats, spills alone cost
8% and both together 42%, on different seeds. Our guess is that rounds follow the worst link, and that a large fleet always has some sender on trial. That is the first thing to trace.
Letting an untimed sender begin at its full pace gained 3% on four runs, which is within chance. We kept the timing, since without it a radio at half its rate costs control 32 points.

## What stands in the way

| Case | The obstacle | The measurement |
|---|---|---|
| 5% and 10% | The share cannot rise without costing the worst boat over ten points, and the worst link cannot be shielded | [960](960-three-sets-of-senders.md#what-stands-in-the-way-of-twice-the-limit) |
| Narrow fleets, and copies | A lone link delivers under half of its symbols | [950](950-rounds-on-poor-links.md) |
| A cap | Each spell's edge needs 7 ms on physical air, and the target leaves 1.4 | [930](930-one-set-of-rests.md) |
| Half the rate | Twice the time at 5% is already about 3,600 s, and a slow radio needs longer rests | [920](920-the-true-rate.md) |
| Restarts | Each boat that returns needs the chunks that it missed sent again | [951](951-restarts-beside-other-traffic.md) |
| The sea | A higher share makes hops wait over 80 ms, and the cost above | [963](963-a-higher-share-in-fades.md) |

Of 150 fresh swarm seeds from 10002000000, one failed, as it does on e2039a34. Of 40 from 200001000, whose rates are wrong, three [broke a cap](bugs/38.2-a-fall-in-the-rate-breaks-a-cap.md).
