# 700. A storm of reports

## The problem

Beside 10% of other traffic with no gates, half of the runs of [672](672-the-main-job-with-the-timetable.md#beside-other-traffic) added over five points
to control's loss in some minute, and one added 18.8. Links carried up to 2.87 copies. We suspected the longer rounds of [631](631-rounds-for-the-worst-link.md).

A cell of figures has the seconds, the points of loss added in the worst minute, those for the worst boat, and the busiest link's copies. Each is one simulated run.

## The result

These are 45 MB to 1,000 boats. The new runs went on for three to six minutes after the delivery, and the old ones ended with it.

| Traffic | Fleet and seed | Before | Now |
|---|---|---|---|
| `even`, 10% | survey 79104, which we traced | 2,841; **18.8; 15.2; 2.07** | 2,496; 4.2; **10.3**; 1.97 |
| | patrols 79107 | 4,093; 2.8; **13.8; 2.87** | 3,461; 1.9; **10.9; 2.66** |
| | survey 76001, fresh | | 2,496; 2.7; 8.5; **2.15** |
| `relayed`, 10% | convoys 79105, which we traced | 3,604; **12.8**; 8.3; 1.79 | 3,291; 2.5; 5.9; 1.69 |
| | survey 76002, fresh | | 2,998; 4.7; 8.0; 1.62 |
| `even`, 5%, with gates | survey 79104 | 1,071; **3.3; 11.4**; 1.45 | 1,051; **3.2; 11.5**; 1.42 |

The two runs of 79104 lack the change to the search, which is described below. The changes were not timed alone, since each run took 20 minutes. A silent
run of `bay` has the same history as before, byte for byte.

## Where the loss came

We printed the loss for each ten seconds, each station's share, and the air of each class of talk. Three guesses were wrong. No station stopped yielding. Clocks stayed within
about 8 ms of each other. No schedule split in two.

The survey lost under three points for most of 45 minutes. It lost 14 to 19 in its last 90 s, when 986 boats held the release and hardly a symbol was sent. The convoys lost eight times their
usual figure for three minutes from 2,400 s, mostly in one squadron. A survey of 400 boats showed what is then on the air. In one half minute its boats sent 24 s of report batches, and 0.6 s of acks.
That fleet lost only 3.2 points, and 1,000 boats with 9 MB lost 2.9, so we have no small reproduction, and did not count the classes in the large storms themselves.

1. **Waits that suit a silent channel ran out.** The air counted as idle 15 s after a symbol, and a download as stalled 60 s after a chunk. Beside traffic a round takes
   17 to 27 s, and a chunk comes about every fourth round. So reports set out between two chunks, outside the control slots and with the idle share, which is thirty times the busy one. They got as far as the next relay that was still downloading.
2. **Repeats left time for small frames only.** A batch is repeated once each rival has had time for 200 bytes, but every rival now had 1,400. Frames that collide are charged to no pool, so nothing else held the crowd back.

## The changes

| Change | Why |
|---|---|
| Those two waits, and the wait before a routine report is flooded, grow by 1.75 over the share | They then last about as many rounds as in silence. Alarms and urgent reports keep their timeouts. |
| A repeat leaves five times the air that all rivals need for a batch of its own size | A crowd of 50 whose full batches get no ack would have taken 47% of the air, and now takes under 10%. Alarms are left out. |
| A staged boat waits as much longer before it searches for a whole model | The first chunk takes over 180 s to cross a few hops. The whole fleet then repeated that search for 20 minutes, which took more air than its beacons. |
| The check on the pace allows half of the spells' pace, and not 0.7 | The survey had turned wary at 300 s. With this and the longer waits it had not by 1,150 s, when we stopped that run. We did not check it on a narrow fleet that had turned wary. |
| Shore excuses a quiet boat for as much longer as the delivery is slowed | Routine reports now wait for the delivery's end. After 45 minutes shore would have shown the fleet as out of contact. |

The price is staler status. On the surveys shore had every boat's news about four minutes after the delivery, and on the convoys it had two thirds after three. A boat that has been quiet for an hour
still counts as never heard, and a slow delivery can take that long. A false sighting now also lengthens these waits, by a factor of nine at most.

Silent channels keep the second fault. We did not look for a storm after a long silent delivery.

## What failed

| Idea | Result |
|---|---|
| A gap after every frame of reports, which holds a whole crowd to a tenth of the air | It slows a lone relay beside a crowd as much as the crowd. After a start, floods went on for seven minutes, where they had taken two. The branch `gap-between-reports` has it. |
| Rounds no longer than a delivery ratio of 0.58 needs, and repeats only within two copies | See below. |

## The copies

| 15 MB to 120 boats, `even` 10%, seed 7001 | As it is: seconds, copies | With that bound |
|---|--:|--:|
| patrols | 899; 2.00 | 870; 1.81 |
| convoys | 1,318; 2.48 | 1,423; 2.22 |
| marina | 1,349; 3.27 | 2,784; 4.19 |

The marina's worst link delivered 0.33 to 0.38 of its symbols throughout, and that of the patrols about 0.5. So each chunk must be sent 2.7 times over the one, and twice over the other, however rounds are laid out. 631 had
reckoned with a half. With short rounds the marina's relay needed several turns for a chunk, and the fleet turned wary and split.

**Two copies at 10% therefore need shorter symbols, or gates.** A wide fleet might get just under two if a sender with good links stopped early, since its shore sent 2.5 frames for each symbol late in the delivery. We did not build that.

## What is left

**Neighbours that win together.** With gates the survey loses 1.8 points all the time, and 4.1 in one half minute. In that round three neighbours had all won, and none noted a collision. From reading, a winner notices another only by a symbol
that is of use to it, or is XOR-coded, so two that hold the same chunks both go on. Their spells then probably run on into the rest. Without gates, the worst minute of 79104 is also one round, whose winners we did not trace.
Even without such a round, 1.8 is so near the limit of two that this fleet needs longer rests, which would cost every gated fleet about 5%.

**The seconds.** The surveys are now at the rooflines of 631, which are 2,600 s for `even` 10% and 3,150 for `relayed`. The shares set those, and the shares cannot rise: the worst boat is at its limit of ten beside `even` traffic, and the fresh survey
lost 4.7 points of five beside `relayed`.

**Traffic that begins in mid-delivery** still waits half a minute for its room. The simulator has no event that starts traffic, so a quicker test could not be measured.
