# 951. Restarts beside other traffic

**The problem.** A twentieth of 1,000 boats lose power for 20 s in each half minute, beside 5% of `even` traffic. A delivery of 45 MB took 3,318 s on release 0.4.0, where a calm one takes about 2,000.
The target was 2,400. We expected to find the time in the repairs.

## What we found

We listed the senders of each round, with the pleas and the boats that turned wary. On e2039a34, whose transfer is that of 0.4.0, the same scenario took 2,772 s, so one run says little. It had 184 rounds of about 15 s, where a calm run needs about 135.

The fleet turned wary after 660 s with no liar, and again after 1,400 s. We first blamed the check on the pace. But its allowance is 474 s, and **the alarms followed pleas, from boats that had restarted about 40 s earlier.**
[Such a boat kept the first wait of a silent channel](bugs/38.35-a-restarted-boat-pleads-too-soon.md). A wary fleet drops its timetable and sends fewer beacons.

## What the fix gains alone

Each is one run. A cell has the seconds, the points of loss added in the worst minute, those for the worst boat, and the busiest link's copies.

| Fleet | Before | After |
|---|---|---|
| The harbours above, seed 32990001 | 2,772; 1.5; 8.9; 2.00 | 2,516; 2.3; 8.0; 2.00 |
| Harbours 96101 | 3,838; **44.5**; **56**; **2.31** | 2,149; 2.9; **12.6**; 1.81 |
| Four fleets of 150 boats and 25 MB, seeds 95041 to 95044: mean seconds | 1,351 | 1,348 |

The four small fleets sent 76 pleas before, and none after, and two of them had turned wary. That cost them nothing that we can measure, since a first alarm lasts only two minutes. The first large fleet no longer turns wary.
We did not trace the collapse of the second, so we know only that it is gone in this run.

## What stands in the way

The first fleet still takes 164 rounds. A boat misses a chunk or two at each restart, so in a crowd of 300 some boat has missed eight or so, and nearly every chunk is missed by some boat.
XOR coding mends several boats at once, but no boat twice. So each place needs at least eight more turns, and behind lone relays a turn costs three rounds. That is a bound of about 160 rounds, or 2,400 s,
which is reckoned and not measured. [Entry 950's changes](950-rounds-on-poor-links.md) took the four small fleets from 1,348 s to 1,322, which is within chance.
