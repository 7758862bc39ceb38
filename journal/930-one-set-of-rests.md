# 930. One set of rests for a cap and other traffic

**The problem.** Under a cap of 0.5, all stations rest for 55% of each second. Beside other traffic, senders also kept to spells that took half of what was left. So symbols had
22% of the time, and the main job took 4,339 s for a limit of 1,410. An earlier trial had dropped the long rests and kept the cap by spells alone. It took 2,273 s, but it was given the exact
time, and it reached 97% of the air where senders defer to each other.

Unless it says otherwise, a figure is one simulated run with seed 93001, of 15 MB to 150 boats beside `even` 5%, under a cap of 0.5. The three fleets are survey, patrols and convoys.
*Air* is the busiest radio's worst ten seconds. *Physical* air has a sense of 1.3. Times vary by about 5%, and the air by about two points.

## The result

| 45 MB to 1,000 boats, one run each | Seconds | Air | Control's loss: fleet, worst boat | Copies |
|---|--:|--:|--:|--:|
| The archipelago on disc air, before | 4,339 | 36% | 0.7, 2.5 | 1.75 |
| Now | 3,116 | 44.6% | 1.8, 6.0 | 1.80 |
| A survey on physical air, seed 93002, now | 3,419 | 49.7% | 0.8, 3.9 | 1.69 |

**The target of 2,400 s is missed.** The last row shows why: on physical air the cap has nothing to spare.

All the figures here are from before the changes for senders that defer, the measured rate and the rounds were merged. The physical row is from a trial build with the same constants.

| Further small runs | Seconds | Air |
|---|---|---|
| Gates on disc air, with the first allowance of 3.5 ms, four fleets | 674 to 763 | At most 43.5 |
| Survey on physical air, under caps of 0.2, 0.3, 0.7 and 0.9 | 3,325, 1,955, 1,070, 847 | 19.7, 28.4, 54.7, 69.5 |
| The same with gates, under 0.2 and 0.9 | 3,384, 501 | 19.2, 80.4 |
| Restarts, half the fleet cut from power, shore lost or restarted, a partition, and orders, each on both kinds of air | | At most 46.6 |

The lab cannot start or stop other traffic in mid-delivery. An order for all the air stood in for that, since stations then act as if it had ended. Of 71 stories of the swarm with a cap
and other traffic, 68 passed, one was stopped after a minute, and 800000116 and 10000000406 failed just as they do on e2039a34. None of the 70 broke its cap.

## What a cap counts

A radio is busy while *any* sender that it senses is sending. So a cap holds only if all senders use the same windows, and it pays for each edge of a window: clocks differ by a few milliseconds,
and a symbol may wait behind a control message. One window a second makes that cost nothing. Control wants windows under about 30 ms, since all seven tries of a message fit in 27.

| Option | Verdict |
|---|---|
| Keep the long rests, and raise the spells between them from a half to 0.7, which harms control as much on average | Reckoned, not built. Symbols get 31% of the time, and two senders that defer to each other overflow into the long rest. |
| No rests in the schedule, and each sender's own spells keep the cap | The earlier trial. Spells follow what each station believes of the traffic, so neighbours' periods can differ, and the cap then depends on hearsay. Everything that guards a cap today asks whether the schedule has rests. |
| Stations measure the busy air and ask for more rest | The busiest station lies between senders, and decodes neither. A host is not told how long its radio was busy. |
| **The cap's own rests get a short period** | Chosen. The grid is in the schedule, so it is the same for all, and it changes at an announced round. The slow start, the pause for an intrusion and the quick leap of clocks all go on working. |

The coordinator tries each length of spell, and takes the highest duty that passes two tests. The spell and an allowance for its edge must fit the cap. And the harm to control, by a formula that is fitted to the table in
[570](570-room-for-other-traffic.md#how-long-a-spell-may-be), must be no more than that of an uncapped station's spells. Under 0.5 that gives five symbols in about 83 ms. A sender checks the second test against its own
knowledge. If it fails, the sender uses only the slots that begin in its own spells, which is a subset of the grid and so cannot break the cap.

## What physical air took

The first version held the cap on disc air at once, and broke it on physical air. Each row adds to the one above, unless it says otherwise.

| Change | Disc: seconds | Physical: seconds | Physical: air |
|---|---|---|---|
| Long rests and spells, as before | 1,512 (survey) | 1,627, 1,605, 1,935 | 48.6, 45.6, 48.6 |
| Short rests with a duty of 0.405, guarded by the slow start and complaints of single late symbols (`930-slow-start-alone.patch`, on e2039a34) | 944, 942, 1,065 | 1,003, 1,128, 1,435 | **69.9, 55.2, 61.2** |
| Listeners sum how late each spell ends, and the sender starts slowly again | 888, 982, 1,071 | 1,020, 1,152, 1,611 | **54.7, 54.4, 54.1** |
| Instead they sum the air taken from the rests, and the sender trims its spells | 922, 928, 1,106 | 1,040, 1,151, 1,466 | **54.8**, 47.6, **52.9** |
| The sender keeps asking | | 1,156, 1,334, 1,610 | 49.2, 46.4, **51.8** |
| Talk goes in open slots, and not in the rests | 941, 1,059, 1,362 | 1,164, 1,197, 1,481 | 48.9, 47.5, 49.8 |
| That, with limits twice as lax (not kept) | 871, 974, 1,136 | 1,108, 1,113, 1,598 | **51.2, 50.5**, 49.4 |
| **An allowance of about 7 ms for each edge, for 3.5, and so a duty of 0.37** | 1,006, 1,068, 1,282 | 1,247, 1,303, 1,733 | 46.8, 45.7, 45.6 |

We drew the symbols of the worst ten seconds three times, and each time found another cause.

1. **Senders ended every spell 20 ms late, and nobody complained.** On physical air a radio defers to the *sum* of several far senders, so it waits for only some of their symbols. A long spell turns that into a growing backlog,
   but each short rest drains it. Listeners also forgave a beacon's whole delay, which includes its wait for the air. So short rests carry the probe's jitter.
2. **Lateness of 8 ms is enough,** and is less than the jitter. Only a sum shows it. Stopping such a turn costs a round, while trimming one symbol in five still serves all but the worst links.
3. **The worst senders were not told,** as in [69](69-spells-and-guests.md), where only a rule that waits for a good word stopped them. We had guessed that the slow start at the beginning of a turn would do.

Talk took up to 3% of the air in the rests, on top of the spells. In open slots it takes the place of symbols.

## What stands in the way of 2,400 s

That needs a duty of about 0.43. Long rests have 0.449, so each edge could cost only 1.4 ms. Disc air needs about 3.5, and physical air 7. A coordinator cannot tell which it has until a sender has overrun, and that may be nine hops away.
We chose the allowance that holds on both, which leaves about six points of the cap unused on disc air. Longer spells would have fewer edges, but the worst boat of one fleet already loses 9.4 points.

Not built: the fleet could report its trims to shore, which would then lower the allowance while there are none. On disc air that would win back about a tenth. Real air is more like the physical.

## Where the rests stay long

A station between two schedules is busy in the spells of both. Wall clocks within 10 ms align long rests, and are useless for these. So only one station may begin such a schedule: a lone shore with no gateways. Short rests therefore use no
wall clock, and a wrong one changes nothing. A schedule that a boat begins has long rests with spells, as before. Where the two kinds meet before they merge, a station could see 0.37 + 0.63 × 0.22, or 51%, until it asks for a pause. No run showed that.

A boat on 0.4.0 cannot read short rests, and takes no notice of their schedule. We had thought of marking them by their duty alone, so that it would visit. But it would then have laid out its rounds wrongly.
Instead shore keeps the rests long while any boat reports an older daemon, and turns them long again if one reports in mid-delivery. A captured boat can thus bring back the old pace, and no worse.

Beside relayed messages with no gates, no spell is both short enough for them and long enough to show a rival, so nothing changes there.
