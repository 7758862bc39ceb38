# 910. Listeners find the senders that fill the rests

Figures are single simulated runs beside `even` 5%. A cell has the seconds; the points of loss added in the worst minute; those at the worst
boat; and the 99th percentile of a hop's wait in milliseconds. *Small* runs bring 15 MB to 150 boats of `driftnet-lab fleet KIND --seed 501`.
*Physical* air has sense 1.3. A boat of a small run has under a thousand messages, so its loss varies by a point or two by chance.

## The problem

Two senders that sense each other but do not hear each other take turns, symbol by symbol. Each wants 58% of the air, so together they leave no rest.
On a silent channel a listener complains when a backlog grows by 0.4 slots in each slot. In spells it grows by only 0.14, so the complaint
came after 100 ms of backlog, and mostly counted as no sign of another sender. On physical air the worst of 1,000 boats lost 27 points.

## No signal from the host

A trial that gave each sender the exact wait of its frames had mended this, so we first looked for that signal on a real host. An unprivileged
program sent 16 full broadcasts for each option, on `mac80211_hwsim` in ad hoc mode under Debian's kernel 6.1. All 64 arrived.

| Option | What it gave |
|---|---|
| `SIOCOUTQ` | Zero after every send |
| `SO_TIMESTAMPING` with `TX_SOFTWARE` | No report |
| The same with `TX_SCHED` | 16 reports, but that stamp is taken before the frame is queued |
| `SO_WIFI_STATUS` | No report |

That driver has no airtime, so this does not rule out `SIOCOUTQ` on hardware: in `net/mac80211/status.c`, `ieee80211_tx_status` releases
the socket's buffer only as it takes the frame's status. But we could not test it, a radio behind Ethernet has no such signal, and nor has the rig. A listener
works with all of those, and needs nothing of the daemon.

## What a listener can measure

A period lasts 21.6 ms and the jitter is 10, so we reckoned that arrival times alone would need about a second of symbols. And a symbol's slot did not tell when it
should have gone, since a sender that had once stalled stayed up to two slots behind. Now a table gives each slot its place, and a symbol goes then or not at all. Against
that table, the usual listener's median lateness was mostly within 1 ms of zero for turns that were alone, and 3 to 100 ms for turns that deferred.

| Small fleets | convoys | harbours | patrols | survey |
|---|---|---|---|---|
| Discs, before | 732; 1.8; 6.2; 40 | 803; 2.3; 8.2; 39 | 609; 1.7; 11.0; 36 | 721; 2.4; 10.2; 44 |
| Tolerate 2.5 ms, and act on every complaint | 1,060; 1.9; 4.6; 35 | 863; 2.3; 6.4; 39 | 681; 1.5; 7.5; 34 | 863; 2.5; 6.6; 40 |
| **Tolerate 4.5 ms, and blame another sender only soon after an empty queue** | 741; 1.6; 5.7; 40 | 826; 2.4; 6.2; 39 | 598; 1.8; 9.3; 36 | 692; 2.5; 11.0; 45 |
| That, and each listener learns its own bias | 794; 1.8; 4.7; 39 | 809; 2.3; 6.7; 39 | 644; 2.0; 10.4; 36 | 711; 2.4; 8.8; 43 |
| Physical, before | 919; 2.6; **18.9; 94** | 779; 1.4; **24.3**; 77 | 635; 2.5; **10.6**; 61 | 1,132; **4.0; 12.2; 173** |
| The first of those | 1,123; 1.1; 3.5; 34 | 902; 0.4; 8.9; 23 | 683; 1.0; 6.4; 31 | 1,103; 1.4; 6.0; 38 |
| **The second** | 1,029; 1.3; 4.4; 38 | 848; 0.5; 9.6; 33 | 644; 1.1; 5.9; 34 | 1,112; 1.8; 6.3; 51 |
| The third | 1,028; 1.3; 4.8; 39 | 869; 0.5; 9.3; 26 | 629; 1.0; 6.2; 32 | 1,055; 1.6; 7.0; 58 |

The first try slowed calm fleets by a fifth, with false complaints of two kinds. Among thirty listeners, one is always 2 to 3 ms out, by its clock and by
the schedule's figure for the jitter. And the tries of one message can hold up several symbols by 15 to 35 ms. A sender that defers is late from its first symbols, and
again as soon as its queue has emptied, which tells the two apart. Learning the bias gained nothing, and was dropped. It was two lines: a median that moved by 3 µs with each symbol.

The second design costs nothing on discs, and 5% on physical air. A sender that does not know the other halves its spells and does not stop, so that a radio which is
merely slow still delivers. Listeners learn a gap only once the sender has repeated the complaint, since their spells may not be its own.

## At full size

| 45 MB to 1,000 boats | Release 0.4.0 | Now |
|---|---|---|
| An archipelago on physical air | 2,218; 2.2; **27.0** | 2,405; 1.0; 7.6; 42 |
| The same with seed 503, on the final code | | 2,383; 0.8; 5.8; 40 |
| Patrols on physical air, seed 502 | | 2,867; 1.7; 9.3; 47 |
| The archipelago on discs, beside 1% | 1,495; 1.5; **10.3** | 1,475; 1.4; 5.9; 29 |

The others were run before symbols could go in halves, and before the last three changes of [entry 911](911-rival-schedules-rest-together.md). The last row may be chance: at 1% a boat has few messages, and hardly any senders defer on discs.
A silent channel and links gave the same histories as before, byte for byte, on 30 boats.

## What is left

- A spell of one 6 ms symbol comes only 3 ms late when it defers, which is inside the errors. Two such senders beside relayed traffic take 70% of the air unseen, for 35.
- A boat on 0.4.0 ignores the complaint, and makes none.
- The worst boat of a calm small fleet is still near 10 points. That is the share of 0.58, and not a spill.
- Any boat can forge a complaint, and so stop a weaker sender's turn or cut it to a quarter. A forged `Backlog` could already skip most of a turn, and wary boats limit both alike. The lab's attackers do not yet tell this lie.
