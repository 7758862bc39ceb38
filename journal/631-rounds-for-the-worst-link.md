# 631. Rounds for the worst link

Beside `even` 5%, [ten fleets](570-room-for-other-traffic.md#ten-fresh-fleets) took 1,926 s on average, and the thin ones up to 2,569. The
silent time over the free share is about 900 s. This entry says where the rest goes, what we won back, and why most of it cannot be won without a gate.

Unless it says otherwise, a figure is one simulated run with seed 1, of 20 MB to 150 boats at `even` 5% with a share of 0.6. Runs vary by about 5%.
*Loss* is the points added in the worst minute, and *copies* are those of the busiest link.

## The result

These are single runs of 45 MB to 1,000 boats. We tuned on smaller fleets of other seeds, and made one trial on the archipelago. They were made before the timetable for narrow fleets was merged.

| Traffic | Fleet and seed | Seconds before | Now | Loss before | Now | Worst boat before | Now | Copies |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `even` 5% | outposts 78102 | 2,569 | 1,847 | 1.0 | 0.9 | 6.2 | 6.2 | 1.67 |
| | harbours 78103 | 2,486 | 1,800 | 2.7 | 2.1 | 8.5 | 8.4 | 1.72 |
| | patrols 78101 | 2,187 | 2,263 | 2.1 | 2.1 | 8.8 | 7.9 | 1.99 |
| | survey 78101 | 1,649 | 1,650 | **3.1** | 2.5 | 7.0 | 7.1 | 1.70 |
| `even` 10% | archipelago 8801 | 2,723 | 2,821 | 2.9 | 2.6 | **12.2** | 9.5 | **2.28** |
| `relayed` 10% | archipelago 8801 | 3,144 | 3,124 | 3.8 | 3.8 | 8.5 | 9.6 | 1.64 |

The four are the three slowest of those ten fleets, and the one that broke the limit on loss, so they flatter the change: the other six were not run again. Wide fleets lose a little, since they have other
ways round a bad link. At 5% and the old share, that trial took 1,735 s for 1,640. At 10% the archipelago's copies rose from 1.99. All three targets for the seconds are still missed.

## Where the seconds go

Six shapes took 403 s in silence and 1,010 beside the traffic, which is 2.5 times as long.

| Factor | Cause | Can it be won? |
|--:|---|---|
| 1.67 | The rests | Only by losing more messages |
| 1.25 | Symbols that hidden hosts spoil. The median link delivers 0.77 and the worst 0.6, for 0.8 in silence | A little, by shorter symbols |
| 1.2 | Rounds that were too short for the worst link | **Yes** |

Spells lost nothing worth having at their edges: senders filled 99.2% of their slots. Control slots took 3.7% of the air, as they do in silence.

The third factor was a fault of measurement. Each listener's *best* figure of five rounds counted, and then only if a third of a place agreed, and a second boat told of it.
But a lone relay hears its feeder at 0.6 and the boat behind it at 0.78. So the coordinator of `outposts` planned 720 slots, where that relay needed 830. It fell a few symbols
short of most chunks, each of which then took two turns. The fleet also took itself for attacked, and signed its talk.

Rounds of a fixed length showed what was to be had:

| Slots for each symbol of a chunk | outposts | marina | harbours | patrols | convoys | survey |
|---|--:|--:|--:|--:|--:|--:|
| As estimated before | 1,248 | 1,224 | 932 | 929 | 837 | 887 |
| 1.5 | 1,177 | 1,728 | | | | |
| 1.65 | 993 | 1,010 | 868 | 960 | 842 | 842 |
| 1.8 | 878 | 946 | 878 | 898 | 887 | 868 |

Now each *sender* keeps the figures of the rounds in which it alone fed a neighbour, and passes on the one that suits the boats behind its links. A link counts only while it is in steady use.

| Estimate | Mean of the six | Copies: mean, worst |
|---|--:|--:|
| Before | 1,010 | 1.88, 2.10 |
| The worst link, followed quickly down and slowly up, with three standard deviations to spare | 925 | 2.03, 2.24 |
| The same with almost none to spare, since the worst of many is unlucky already | 919 | 1.88, 1.98 |
| Only links in steady use, followed evenly, with 1.2 deviations | 938 | 1.90, 2.13 |

These three are within chance of each other. We kept the last, since the worst of a thousand boats' single rounds would grow worse with the fleet. Its first guess was then lowered from 0.63 to
three quarters of the coordinator's own ratio. A change takes up to ten rounds to announce, and short first rounds leave holes that are mended last. With a like guess, and followed quickly down, `outposts` went from 999 s to 935 and `marina` from 1,028 to 957.
A short delivery on a fleet with no bad link pays for that guess: the strip took 511 s for 485, of which 3% is the lower share.

Three small changes went in with these, and were not timed alone:

- With no probe, shore's neighbours hold no chunk, but the first elected round favoured them. Shore then sent three rounds running, and two were wasted.
- Leases and the check on the pace allow for rounds that are longer than the share explains. At 10%, one fleet had split in two, and took 1,760 s where its median boat took 872.
- A round's length changes only by 5% or more, since the boats on bad links are the ones that miss the announcement.

## The shares

Control's loss comes first, so two shares fell, and one could not rise.

| Traffic | Share | Seconds | Loss | Worst boat | |
|---|--:|--:|--:|--:|---|
| `even` 5%, `survey`, most runs | 0.6 | | 3.0 to 3.3 | 7 to 11 | Over the limit, so **0.58** |
| `even` 10%, `survey`, 15 MB | 0.55 | 986 | 5.0 | 13.5 | A load told as 12% got this |
| | **0.5** | 1,041 | 3.1 | 7.4 | Now from a load of 9% |
| | 0.5, one symbol in a spell | 1,014 | 3.2 | 11.4 | |
| | 0.45 | 1,232 | 2.1 | 8.0 | |
| `relayed` 10%, four fleets of 300, 9 MB | 0.3 | 689 | At most 3.1 | | |
| | 0.33 | 631 | At most 3.4 | | |
| The same on the archipelago, 45 MB | 0.32 | 3,084 | 5.4 | 9.8 | The short runs misled us, so **0.3** stays |

## What failed

| Idea | Result |
|---|---|
| Give each listener only the frames that its own link needs, and fill the round with the next chunk | Copies fell from 1.88 to 1.75, but the six took 1,000 s for 919. Our guess is that boats which do not speak fall short. |
| Do that only at a sender that is near two copies | 950 s for 938, and the same copies. The busiest sender is the one with the bad link. |
| Uneven patterns of spells and rests | We drew 802.11's tries against 268 patterns of up to three spells, at each of three shares. None beat even spells of one or two symbols. |
| Symbols of half the length (reckoned, not built) | Hidden frames would spoil 14% at the edge and not 22%, for 7% more headers: a gain of 3% at a load of 5%, and of 11% at 10%. It needs a second format, and would not bring 10% under two copies. |
| Rests only where there is traffic (not built) | Every chunk crosses the first three hops, where relayed traffic is heaviest, so a quicker edge only waits. |
| Three sets of senders that take turns symbol by symbol, and share one rest (reckoned, not built) | See below. |

The last looked like the factor of two. A rest is needed only after a *hidden* symbol, so three senders could share one, and each would send all the time at a third of the pace. But a host's
backoff stands still while it senses a sender, so its tries gather in the spells of the one that it cannot hear. And some hosts are hidden from two of the three. With a third of them so, drawn
tries gave 1.2 times the throughput at the same loss for one-hop traffic, and less for relayed. A chunk would also take three times as long to cross each hop, which costs 12%.

## The roofline without a gate

A message whose addressee hears a hidden sender loses 5.6% at a share of 0.5, 11% at 0.6 and 22% at 0.7, however light the load. A boat can be so placed in two rounds of three. So ten points for the worst
boat allow a share of about 0.62, whatever the protocol does with it. With the worst link's 0.6 for 0.8, the main job then takes 860 × 1.27 / 0.62, or **about 1,750 s** for fleets that
depend on such a link. At 10% it is 860 × 1.5 / 0.5, or 2,600 s, and beside relayed traffic 860 × 1.1 / 0.3, or 3,150. The 900 s of the free share would need hosts that wait for the rests, which is what a gate does.

At 10% the worst link delivers half of its symbols, so one sending of each chunk is two copies already. Fleets of 150 carried 2.3 to 2.5.

## Other air, and rollbacks

These are 15 MB to the strip of 120 boats, with seed 11. A cell has the seconds before and now, the loss, the copies, and the seconds in which a rollback in mid-delivery reached the last boat.

| Air | `even` 5% | `even` 10% | `relayed` 10% |
|---|---|---|---|
| Ideal | 485, 511; 1.7; 1.71; 0.3 | 670, 729; 1.6; 1.81; 0.3 | 1,138, 971; 3.3; 1.76; 0.3 |
| Physical, with sense 1.3 | 551, 547; 0.5; 1.61; 0.3 | 656, 660; 0.2; 1.69; 0.4 | 1,005, 980; 3.5; 1.73; 0.3 |
| Fades of 200 ms, and uneven links | 549, 516; 0.0; 1.65; 0.4 | 555, 581; 0.0; 1.77; 0.3 | 885, 899; 1.1; 1.71; 0.3 |

In fades, 1% of hops wait 80 to 130 ms, as they did before. Two silent fleets took 398 and 402 s, to the second as before. On physical air one-hop traffic loses so little that the share could be higher, but
no station can measure that loss.
