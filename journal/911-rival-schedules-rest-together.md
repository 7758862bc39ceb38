# 911. Rival schedules rest together

## The problem

[Entry 732](732-faults-and-power-cuts-on-many-machines.md#faults-make-a-delivery-harm-control) left the harm of mass restarts untraced. We replayed its first 14 minutes, with
its power cuts, on two radios and on one. For each second we counted the stations that heard symbols for over 80% of the time. For each two senders within two ranges, we took
the distance between their spells. In a calm schedule that is 1.5 ms, and for unrelated clocks it is about 6.

| Cause | How it showed | Change |
|---|---|---|
| A restarted boat listened for two *silent* rounds, which is one round beside traffic | 13 of them began schedules under the live one | It listens for two rounds of spells |
| When the lost shore's lease ran out, dozens of boats began schedules, each with spells at other moments | Up to 130 stations had no rest | A new schedule has its spells when its boat's last one had |
| Their pings waited for each other | Latencies of up to 26 ms for 20, and delays of up to 670 ms. Too long a latency makes a clock race | It takes the last schedule's latency and delay, if they are less |
| Each hop joins a schedule behind the last, by a beacon's jitter | Rivals began 2 ms apart, and were 7 apart after 40 s | A boat that joins keeps its earlier spells, if jitter explains the difference |
| A sighting of 9% lengthened the period, and crossed a hop in each round | Two periods ran side by side for two minutes | Any lower share is told at once |
| A sender left out 0.75 symbols for each that it heard, since slots include rests | By reading the code: two neighbours would take 1.25 spells | It leaves out 1.3 |

## Why not the wall clock

A trial that began spells by the exact true time had worked, and caps phase their long rests by the wall clock. But a computer that is set by its GNSS receiver, with no wire
for the pulse, is 10 ms out either way, which is a whole period. The schedule's own clock is good to about 1 ms between neighbours, and needs no setting. So the wall clock only
serves a boat that has never kept a schedule. A wrong one gives an unrelated phase, as every schedule had before.

## The result

A cell has the points of loss added in the worst minute; those at the worst boat; and the 99th percentile of a hop's wait in milliseconds. Each is one simulated run, and
[the listeners' complaints](910-listeners-find-senders-in-the-rests.md) are in all rows but the first.

| | Two radios, seed 2450103 | One radio, seed 2450104 |
|---|---|---|
| Before | 19.5; 42.0; 1,346 | |
| Phase, latency, and the symbols left out | 2.9; 11.2; 61 | 3.6; 15.3; 64 |
| And the longer listening | | 6.3; 21.2; 74 |
| And the quicker word | 4.6; 13.9; 66 | 3.7; 12.1; 57 |
| **And the spells kept on joining** | 2.7; 9.7; 55 | 3.9; 13.7; 58 |
| The same, once symbols could go in halves | | 2.8; 10.6; 52 |
| The second row with no power cuts | | 2.3; 8.3; 41 |

**The storm is chaotic, so one run cannot rank the last three changes.** We kept each for what it did to its own cause. The longer listening removed all 13 early rivals, and that
episode fell from 3.9 points to 2.5. In that run two periods then met the later storm. In the last run on one radio, the stations without a rest were at most 17, and rivals stayed 2 to 5 ms apart for two minutes.
The changes of the second row were not timed apart. Our replay also did more harm before than that of entry 732, which gave 9.5 points, and we do not know why.

With a twentieth of 1,000 boats restarting every half minute under a live shore, the second row gave 1.4 points and 9.3 at the worst boat, for 4.5 and 8.3 on release 0.4.0. Its busiest link carried 2.04 copies.

## What is left

**The limits of 3 and 10 points are still missed in some runs,** by up to a point and by up to four. Rivals agree only modulo the period that they began with. Some last for minutes behind a strait, and when the
share next changes, their spells part. In the last run on one radio, that gave the worst 20 seconds.

| Remedy | Why it was not built |
|---|---|
| Periods that all divide one second | Boats on 0.4.0 would rest at other moments, throughout the delivery that upgrades them |
| An offset for the spells in each beacon | The same |
| A new schedule carries on the old clock's very reading | It holds for any period, and is the one to try. But the older of two schedules is told by its clock, so merging needs a new rule |
