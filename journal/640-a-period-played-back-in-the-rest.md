# 640. A period played back in the rest

## The problem

With gates, five of ten drawn fleets broke a limit on control's loss, the worst boat's loss or the wait
([570](570-room-for-other-traffic.md#ten-fresh-fleets)). We guessed that the rests were too short for what piles up, or that
all hosts let go at once.

A cell of figures has the points of loss added in the worst minute; those for the worst boat; and the 99th percentile of a hop's wait in
milliseconds. Each is one simulated run. *Small* runs bring 10 MB to 200 boats with seed 11, and *short* ones 12 MB to 1,000 with seed 78101.

## The result

Each row is 45 MB to 1,000 boats. Seeds from 78101 are fleets that broke a limit before, and the survey of those was also tuned on. The others are fresh.
**Only these were run,** on builds from before the last merges, so there is no new mean of ten.

| Traffic | Fleet | Seed | Before: seconds; figures | Now | Limits |
|---|---|--:|---|---|---|
| `even`, 5% | survey | 78101 | 975; **3.5; 14.8; 320** | 1,027; 1.8; 9.1; 226 | 2; 10; 250 |
| | island | 78102 | 922; **2.5; 14.9; 269** | 930; 0.9; 6.5; 206 | |
| | harbours | 78103 | 1,186; **2.3**; 8.2; 186 | 1,123; 0.8; 4.7; 195 | |
| | marina | 78101 | 1,260; **3.6; 11.5; 311** | 1,051; 1.5; 6.2; 213 | |
| | marina | 64101 | | 1,015; 1.2; 5.4; 205 | |
| `even`, 10% | survey | 64102 | | 1,513; 1.6; 8.8; 165 | 2; 10; 250 |
| `relayed`, 10%, with rests 23% full | survey | 64101 | | 1,576; **3.3**; none has enough messages; 213 | 3; 10; 250 |
| The same, 20% full, which was kept | survey | 64101 | | 1,712; **3.5**; the same; 212 | |

The targets for the seconds are 1,100, 1,400 and 1,200. The last two are missed.

**The relayed row still breaks its limit on this fleet.** Longer rests cut the loss over the whole delivery from 1.6 points to 1.2, but not that of the worst
minute, so some episode causes that, and not the steady state. It is not in the first 100 s, which lose 2.0. It has not been traced. The next step is to print
the loss by the minute, and look at the reports that all boats send as the delivery ends.

## Where the messages are lost

We noted when each try was made, and what spoiled it. These are the seven tries of a lost hop, in small runs of the old code:

| | A symbol | Driftnet's talk | Another host's frame | The link |
|---|--:|--:|--:|--:|
| Survey, `even` 5% | 2.0 | 0.4 | 3.9 | 0.7 |
| Survey, `relayed` 10% | 0.9 | 0.7 | 4.6 | 0.9 |
| Marina, `even` 10% | 3.3 | 0.1 | 3.0 | 0.5 |

There are three causes.

1. **Hidden hosts collide with each other in the rest.** A rest of a fifth of the time makes 5% of traffic into 25%, and two hosts that
   cannot hear each other then retry in step. The loss is the same all through the rest, and grows about as the square of that density.
2. **A busy host's burst runs on into the spell.** In the marina, 2% of the hops had their first try in a spell, and made 39% of the losses. Such a queue
   waits behind each symbol, which gave the waits of over 300 ms. It also delays the symbols, which then run into the next rest.
3. **Some senders kept short spells among gates,** in the first minutes. A station's first greeting could go before it knew that its gate worked. In
   a crowd the next may be minutes away, and until then nobody within two hops sends long spells.

## What each change gains

| Change | Run | Before | After |
|---|---|---|---|
| **A host's own traffic is played back over the whole rest,** and not let go at one moment | Small island, 5%, share 0.81 | 2.0; 9.3; 283 | 1.9; 8.9; 257 |
| **A period of 250 ms,** for 200 | The same, share 0.8 | 1.9; 8.9; 257 | 1.7; 9.2; 266 |
| **It is thinned at the rest's end** | The same | 1.7; 9.2; 266 | 1.6; 8.8; 252 |
| The first two, with the lanes shut 10 ms early | Small marina, 10%, share 0.63 | 1.6; 8.9; 189 | 1.0; 5.7; 174 |
| **A gate that begins to work says so.** The share was also 0.6 by hand before, and followed the load after | Short marina, 10% | 455 s; 2.0; 13.8; 176 | 423 s; 1.3; 7.6; 165 |
| Steps of 10 ms, for 20 | Small island, shut 10 ms early | 1.6; 11.2; 256 | 1.6; 9.2; 265 |
| The lanes shut 15 ms early, for 5 | Small island | 1.7; 9.2; 266 | 1.8; 8.6; 268 |

Playing back gains less than we had hoped where hosts are alike, since it does nothing for the first cause. But the packet that comes first now
leaves first, so the longest wait is a spell and not a period, and that allows the longer period. The real gate does it by adding a little ballast every
20 ms. Each packet's departure is still fixed as it enters.

Loads were told in steps of 2%, so 6.1% got the rests of 8%. They are now told in whole percents, and a rest is sized so that
the traffic fills 31% of it, or 20% if it is relayed.

## Relayed messages

Here the first cause is nearly all, so we tried orders of release on a model of the radio and the other traffic alone, in which a fifth of the links
are jammed in a spell. It has the lab's loss with no delivery, and about two thirds of it with one. These are the percents lost of 60,000 messages, among 1,000
boats with a rest of 100 ms in 250:

| Rule | Survey | Marina | 99% arrive within, ms |
|---|--:|--:|--:|
| No delivery | 0.36 | 0.26 | 225 |
| Two lanes, as above | 2.72 | 2.08 | 695 |
| Relayed traffic is played back too | 2.75 | 2.18 | 679 |
| A gap of 3 ms between a host's packets | 2.76 | 2.12 | 695 |
| A period of 400 ms | 2.71 | 2.09 | 802 |
| Hop by hop: slots of 12 ms, by hops from shore modulo 3 | 1.24 | 2.58 | 1,053 |
| The same with slots of a third of the rest | 2.59 | 8.39 | 1,685 |
| Four slots of 6 ms, by squares on the chart | 2.71 | 2.47 | 917 |
| Nine slots of 5 ms, by squares of 0.8 ranges | 1.52 | 0.97 | 1,158 |
| Shore's host goes in the first 8 ms, and nobody waits for it | 2.34 | 1.88 | 722 |
| Shore's host goes in the first 8 ms, and the others wait | 2.02 | 1.53 | 757 |
| **That, with relayed traffic in the first 0.2 of the rest,** for 0.3 | 1.70 | 1.52 | 735 |

Hop by hop triples the density among relays abreast, which are hidden from each other too, so it depends on the fleet's shape. Nine squares work,
but need each boat's position and the radio's range, and leave no time for a deeper fleet. Shore is the one host that is always busy and always
hidden from the second hop, and it knows that it is shore. Its station simply publishes a shorter rest, so the gate needed no change.

## Where the seconds go

A gated delivery takes the silent time over the spells' share, and next to nothing more. The roofline of about 900 s at 5% would need rests only as long as
the traffic. But 802.11 among hidden hosts loses under 2% only while the air is under about 30% full, so a rest must be three to four times
the traffic at the busiest place. That puts the bound for any gate that leaves the hosts to contend near 1,100 s at 5%, and 1,450 at 10%.

| Not built | Why |
|---|---|
| Rests only where there is traffic | `even` traffic is everywhere. Relayed traffic is heaviest at shore, which every chunk must leave. |
| Shorter rests where few hosts are hidden | Chains and crowds lose under half as much as open water, and could go perhaps a tenth faster. But a station does not know which of its neighbours hear each other. |

## On real daemons

These are the 100 boats of `bay` beside `even` 5%, with seed 64001, one run each. The machine was overloaded, and the rig failed both runs for late
frames: one in a hundred by 51 and 15 ms, where it allows 10.

| | `sim` | `rig` |
|---|---|---|
| With gates, 5 MB | 154 s; 1.3; 6.1; 203 | 154 s; 1.1; 4.4; 202 |
| With none, 3 MB | 151 s; 2.6; 7.4; 40 | 162 s; 2.4; 6.8; 40 |

## When a gate holds

A schedule outlives its delivery by twenty rounds, to pass on its lease, and gates held traffic through all of them. A station now publishes rests only within
two rounds of hearing a symbol, a claim, or word that some boat had something to give. On two real daemons, holding ended 9 s after the delivery, for 80.
