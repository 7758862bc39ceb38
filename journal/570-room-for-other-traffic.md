# 570. Room for other traffic

On a channel that also carries vessel control, a delivery lost up to 95% of its messages, and took twice as long or never
finished ([501](501-other-traffic-in-the-lab.md)). A cap made that little better, and collapsed. A station now makes room by
itself.

Unless it says otherwise, a figure is one simulated run with seed 1, of 15 MB to `bay` (100 boats, 297 s in silence) or to a
strip of 120 boats and nine hops (250 s). *Loss* is the points added in the worst minute. Runs vary by about 7% in time.

## The result

Each row is one run of 45 MB to the 1,000 boats of the archipelago, where silence takes about 816 s. The last row of each kind has
the shares that were kept. Those marked * had that share fixed by hand, on the code of a few commits earlier.

| Traffic | Share | Seed | Seconds | Loss | Worst boat | Wait for a hop, ms | Busiest link | Target: seconds, loss |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `even`, 5% | 0.6 | 1 | 1,667 | 2.6 | 9.2 | 47 | 1.70 | 1,600, 3 |
| | 0.6 | 8801 | 1,640 | 2.8 | 9.0 | 50 | 1.67 | |
| `even`, 10% | 0.55 | 2 | 2,547 | 3.9 | 13.0 | 83 | 2.02 | 2,400, 5 |
| | 0.5* | 8801 | 2,723 | 2.9 | **12.2** | 66 | 1.99 | |
| `relayed`, 10% | 0.45 | 1 | 2,016 | 17.2 | | 56 | 1.50 | 2,000, 5 |
| | 0.35 | 2 | 2,641 | 6.8 | 12.4 | 38 | 1.57 | |
| | 0.3* | 8801 | 3,144 | 3.8 | 8.5 | 31 | 1.57 | |
| Gates, `even`, 5% | About 0.75 | 2 | 1,095 | 1.6 | 7.9 | 206 | 1.39 | 1,100, 2 |
| Gates, `even`, 10% | About 0.55 | 8801 | 1,509 | 2.1 | 11.3 | 190 | 1.46 | 1,400, 2 |
| | 0.5* | 8802 | 1,681 | 1.1 | 6.0 | 173 | 1.39 | |
| Gates, `relayed`, 10% | About 0.5 | 8801 | 1,624 | 3.4 | | 150 | 1.38 | 1,200, 3 |
| | 0.47* | 8802 | 1,738 | 2.7 | | 142 | 1.38 | |

Where the two targets conflict, we kept control's loss and gave up the seconds. One limit on loss is still missed: at `even` 10%,
the worst boat loses over ten points. The roofline, which is the silent time over the free
share, is 860 s at 5% and 910 s at 10%. Nothing here comes near it, because a rest must be long enough for retries, and not only for
the traffic. On the strip, a silent run's history is the same byte for byte as before, and a rollback in mid-delivery reached the last
boat in under half a second at 10%, with and without gates.

## How long a spell may be

A message is lost when its addressee hears a sender that its own host does not, through all seven tries. Those begin about
0, 1.5, 3, 6, 10, 16 and 27 ms after it was queued. Before any code, we drew such tries against a fixed pattern, and failed a
clear try 24% of the time. These are the percents lost by a message whose addressee hears a hidden sender:

| Share of the time | 1 symbol in a spell | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| 0.7 | 28 | 22 | 23 | 25 |
| 0.6 | 12 | 11 | 14 | 15 |
| 0.45 | 2.8 | 4.3 | 5.3 | 8.9 |
| 0.35 | 1.3 | 1.9 | 3.6 | 6.7 |

The load is not in that sum, so even a heartbeat gets full rests. The simulator then chose among the candidates:

| Traffic | Symbols; share | Strip: seconds, loss | `bay` | |
|---|---|--:|--:|---|
| `even`, 5% | 2; 0.7 | 474, 3.7 | | |
| | **2; 0.6** | 495, 1.6 | 639, 3.2 | Chosen. `bay` is just over the target. |
| | 2; 0.55 | 530, 1.1 | 699, 2.3 | |
| | 1; 0.6 | 571, 2.4 | 657, 3.7 | We had expected this to tie. |
| | 3; 0.6 | 532, 2.1 | 666, 3.6 | |
| `even`, 10% | 2; 0.6 | 679, 3.0 | 959, 6.7 | |
| | 2; 0.55 | 732, 2.0 | 941, 3.6 | Too much at 1,000 boats, so **0.5** |
| `relayed`, 10% | 1; 0.45 | 689, 5.8 | 777, 7.2 | At 1,000 boats: 2,016 s, 17.2 |
| | 1; 0.4 | 844, 5.8 | 864, 5.2 | |
| | 2; 0.4 | 801, 5.7 | 878, 4.6 | |
| | 1; 0.35 | 989, 4.2 | 985, 3.4 | Too much at 1,000 boats, so **0.3** above a load of 7% |
| | 2; 0.35 | 1,044, 5.0 | 1,148, 4.6 | |

We guessed that clocks which disagree were eating the rests. With a tenth of the jitter the loss was the same. We also
guessed that control slots did much of the harm, since all of the fleet's beacons go at once. So we counted why each try of
each lost hop had failed:

| Of seven tries | A symbol | Driftnet's talk | Another control frame | The link |
|---|--:|--:|--:|--:|
| `even`, 5%, `bay` | 5.5 | 0.03 | 0.8 | 0.6 |
| `relayed`, 10%, 9 MB to 1,000 boats | 2.7 | 0.35 | 2.8 | 1.2 |
| The same traffic with gates, `bay` | 3.0 | 0.12 | 3.4 | 0.5 |

Talk spoils at most one try in twenty, so control slots were left as they are. They are already spread thinner, since they
stretch with the slots. Relayed messages use up their early tries on each other near shore, where two hidden hosts retry in
step. Only a lower share saves the late tries.

## Where the rests live

| Option | Verdict |
|---|---|
| The cap's rests, with a shorter period and a duty that the coordinator varies | A boat on 0.3.0 refuses a schedule with any duty but its own, so it would starve. A false coordinator could also take the rests away. |
| Each sender skips slots, and listeners take that for loss | Old boats can follow, but the delivery ratio falls to a quarter, which is the limit of what a schedule may say. |
| **Each sender keeps its own spells, and the coordinator slows the slots** | Chosen. 0.3.0 accepts slots of twice the nominal length, and then rests after each symbol without knowing it. Below a share of 0.5 the remaining slots are skipped. No message of the transfer changed. |

A schedule's lease must still expire within 80 s on the air, or old boats would refuse it. A yielding boat keeps it for as much
longer as its rounds are.

**The probe** sends no batches beside other traffic. Six seconds of them would cost relayed messages about five points of
their minute, and their timings are stretched anyway. So the spells trust `radio.rate`, as a cap does.

**Under a cap** the spells take at most half of the cap's own spells. Two senders that defer to each other then fit, so the slow
start, which took other traffic for a rival, is not needed. The strip with a cap of 0.8 and `even` 10% then finished, in 1,569 s.
But 26 turns had been blamed on a rival, and boats learnt to avoid senders that
were not there. We guessed that the limit on lateness was too tight, and raised it to 100 ms, which changed nothing: 1,585 s. Every
complaint was of 250 ms, the length of the cap's rest. A spell had sent the slot that began before that rest. Skipping it gave 1,088 s.

## Where the seconds go

The first version took 595 s on the strip at 5%, where 250 s over the share is 417. Rounds were fitted to shore's listeners,
which have few hidden hosts. Elsewhere they fell short, and there were 90 rounds for the silent run's 65.

| Change, alone | Seed 1 | Seed 2 |
|---|--:|--:|
| None | 595 | 595 |
| Follow the worst place once it is 2% worse, and not 8% | 497 | 583 |
| A margin of 7 standard deviations, and not 3 | 490 | 547 |
| Of 9 | 523 | 508 |

We kept both: rounds follow any worse place, and have 5% more to spare. More margin pushes the busiest link past two copies.

So the time is the silent time, over the share, times about 1.2 at 5% and 1.5 at 10%. That last factor is symbols that hidden
hosts spoil. A relay at the edge of its sender's range has about 60% of its neighbours hidden, and each of their frames ruins
any symbol that begins within 7 ms before it ends. **It also sets the copies:** at 10%, only about 57% of the symbols
arrive, so sending each chunk once already costs 1.8 copies. On `bay` the busiest link carried 2.1 to 2.2, against a promise of two.

| Not built | Why |
|---|---|
| Symbols of half the length | By the same sum, 9% more would arrive at 10%, for 5% more headers, and with a new format. |
| Rests only where there is traffic | The last boat waits for the slowest place that its chunks cross, and relayed traffic is heaviest at shore. Only traffic over a fifth of the air is yielded to locally. |

## With gates

A spell and its rest take 200 ms. Beside messages that go one hop, rests of 5% and 2.5 times the load lost 1.0 to 2.0 points.
They are now three times the load.
Relayed messages needed far more, and nothing else helped:

| `relayed`, 10% | Strip: seconds, loss | `bay` |
|---|--:|--:|
| The share for one hop, about 0.65 | 395, 8.9 | 484, 12.3 |
| 0.6 | 419, 4.4 | 528, 4.5 |
| 0.6, with a period of 100 ms | 442, 6.5 | 561, 5.9 |
| 0.6, with a period of 240 ms | 482, 5.1 | 520, 4.8 |
| 0.6, and the gate shuts 20 ms early | 417, 5.3 | 527, 4.2 |
| 0.6, and relayed frames are spread over more of the rest | 426, 6.0 | 523, 5.4 |
| **0.5** | 492, 2.6 | 627, 2.8 |

## Sensing

A host sees only its own frames. At 5% among 100 neighbours each sends one every three seconds, so "a frame a second" would
miss it. A thin trickle therefore counts if the crowd, sending as much, would take 1% of the air. The load is the sum of what
the neighbours say that their own hosts send.

One share for all traffic would have cost messages that go one hop twice the time. No counter says how far a message goes, but a
relay's two counters rise together, second by second, and those of a host that sends and receives by chance do not.
Anything steady that shore's own host sends counts as relayed too. Requests with answers, and regular heartbeats both ways,
also look relayed, which errs towards control. Many received broadcasts can hide a relay, and then only shore's rule is left.

A sighting crosses the whole fleet. It holds a time to live, so it is added as a frame leaves, and not when a hello begins its
wait for a beacon. That wait would have been added to its life at every hop.

## Other air

| The strip, seed 3 | Silent | `even`, 5%: seconds, loss | `relayed`, 10% |
|---|--:|--:|--:|
| Physical, with sense 1.3 | 266 | 498, 0.4 | 865, 3.0 |
| Fades of 200 ms | 286 | 490, 0.0 | 840, 0.4 |
| The whole fleet starts 1 s before the release | | 522, 2.7 | 945, **18.6** |

The last row is the half minute that sensing takes. `even` at 1% took 455 s and lost 1.3 points. At 25% it took 1,885 s, lost
12 points and carried 3.4 copies, after which we made the rests grow faster past 20%. It then took 1,872 s, with 9 points and 2.7 copies.

A captured boat that claims heavy traffic slows the fleet to the share for relayed messages, and its neighbours to the floor. The strip
then took 1,085 and 1,075 s.
No signature could prevent that, since its claim may be true.

## What a check found

**Gated spells fell under the floor.** They hold whole symbols, rounded down. At 500 kbps and a load of 0.2 that was one symbol, or 12%
of the air, where short spells take 30%. A station now keeps its spells short in that case, as it did when no symbol fitted.
Rounding up would have given 25%, which is still less, and would have taken air that the rests need. Nothing changes at 2 Mbps.

These are open:

| Find | Cause |
|---|---|
| On `bay` at `even` 5%, frames of 1,400 bytes lose 12 to 14 points on three seeds, and the worst boat 29 to 38. Frames of 200 lose 3. With no yielding the long ones lose 25. | A rest of 8 ms barely holds one try of 6 ms. Only the host that sends such frames knows their length, and neighbours must agree on the period. So the length would have to travel in the sighting, which we have not tried. |
| Heartbeats both ways over one hop get the share for relayed messages. | Their two counters rise together, as a relay's do. |
| With a cap of 0.2 the forecast leaves yielding out. A simulated delivery went from 346 to 967 s. | `YieldStatus::leaves` never goes under the least cap. |
| A stated load over 0.2 is shown on the word of a silent neighbour. | `choose_spells` names the busiest neighbour whenever the station's own counters are not steady. |
| Later IPv4 fragments pass the gate. | They have no port, so the rule that lets Driftnet's through lets all through. |

## Ten fresh fleets

Everything above was tuned on the archipelago, `bay` and the strip. These are drawn fleets of 1,000 beside `even` 5%, one run each, on ffd575cc. "Before" is 902d9284, which
does not yield. A cell has the seconds, the points added in the worst minute, those for the worst boat, and the 99th percentile of a hop's wait in milliseconds.

| Fleet | Seed | Before | By default | With gates |
|---|--:|---|---|---|
| marina | 78101 | 1,640; 27.0; 73; 5,472 | 1,553; 2.6; 8.4; 49 | 1,260; **3.6; 11.5; 311** |
| survey | 78101 | 1,628; 29.3; 64; 4,604 | 1,649; **3.1**; 7.0; 51 | 975; **3.5; 14.8; 320** |
| patrols | 78101 | 3,180; 19.8; 64; 5,194 | 2,187; 2.1; 8.8; 39 | 1,274; 1.2; 7.8; 188 |
| crowd | 78101 | 1,366; 9.9; 44; 599 | 1,771; 1.4; 5.4; 30 | 1,213; 0.9; 5.0; 187 |
| outposts | 78102 | 1,891; 10.8; 58; 1,247 | 2,569; 1.0; 6.2; 24 | 1,176; 0.3; 5.0; 186 |
| convoys | 78102 | 1,703; 12.6; 52; 4,026 | 2,071; 1.3; 5.8; 32 | 1,332; 0.7; 5.8; 183 |
| island | 78102 | 1,429; 24.1; 64; 2,976 | 1,404; 1.9; 6.7; 38 | 922; **2.5; 14.9; 269** |
| waterways | 78103 | 1,632; 19.8; 70; 2,838 | 1,655; 2.2; 8.1; 38 | 1,027; 1.8; **11.6; 257** |
| harbours | 78103 | 1,679; 20.9; 71; 1,845 | 2,486; 2.7; 8.5; 38 | 1,186; **2.3**; 8.2; 186 |
| anchorage | 78103 | 1,621; 12.6; 57; 3,893 | 1,920; 1.0; 5.7; 32 | 1,188; 1.2; 7.1; 190 |
| Mean | | 1,777; 18.7; 62; 3,270 | 1,926; 1.9; 7.1; 37 | 1,155; 1.8; 9.2; 228 |

Bold figures miss their limit. By default the loss is a tenth of what it was, for 8% more time, and the anchorage's busiest link carried 2.002 copies.
**With gates, half of the fleets break a limit on control,** which the archipelago had hidden. The rests follow the load that is sensed, and the quickest fleets lose most, so
their rests are probably too short. That has not been traced.
