# 561. A short queue on links

**The problem.** A provider kept 38 symbols in the radio's queue, and four more for each feed, whether or not the link needed them. Other traffic waited behind them all.

## On real daemons

`bench/round_trip.py` pings across one hop while 9 MB cross it, behind the kernel's `tbf` at 2 Mbps with 20% loss. Each row is three runs.

| Queue | Program | Delivery, s | Round trip, median ms | 99th percentile |
|---|---|---|--:|--:|
| Plain | Before | 48.5, 48.5, 48.5 | 261 | 269 |
| Plain | The short queue | 49.3, 48.4, 48.8 | 54 | 60 to 67 |
| Heeds priority | Before | 48.6, 48.3, 48.7 | 262 | 269 to 280 |
| Heeds priority | And marks | 48.3, 49.0, 48.5 | 0.1 | 0.4 |

The last row is flattered, since `tbf` lets a small packet out at once. A radio would first finish the symbol that it is sending, which takes up to 6 ms.

Only symbols are marked. Under strict priority a bulk copy starves whatever is background, and any of the talk may be bringing a rollback.

## The options, in the simulator

These are for 9 MB beside 2% of local traffic, on tuning seeds 1 and 2. Each cell has the seconds, and the wait that 99% of the other traffic's hops stay under. The simulated radio heeds no marks.

| Option | Cove, 30 boats | A line of nine |
|---|---|---|
| Before | 65.5, 65.0 s; 469, 515 ms | 67.3, 69.8 s; 437, 615 ms |
| A fixed queue of 12, seed 1 | 64.4 s; 318 ms | **74.3 s**; 489 ms |
| A fixed queue of 4, seed 1 | 67.2 s; 215 ms | **73.9 s**; 393 ms |
| Drain what stands, down to 4 in all | **91.7, 88.9 s**; 125, 104 ms | 66.9, 70.7 s; 393, 547 ms |
| The same, and every station rests on the beat and paces at 1.12 airtimes | **83.4, 81.9 s**; 129, 146 ms | 73.7, 74.3 s; 238, 245 ms |
| Drain what stands, down to 24 | 66.6, 65.9 s; 259, 301 ms | 68.6, 72.3 s; 463, 631 ms |

We first kept the last, as six for each feed. The allowance starts there: starting from the top left a 99th percentile of 254 ms on real daemons.

**That was too few.** The simulated archipelago then took 316 s on seed 9561, where other seeds had taken 307 to 309. So a lone feed keeps six, and each further feed twelve.
The simulated cove now takes 65.2 and 66.3 s for 65.5 and 65.0, and the line 68.4 and 68.1 for 67.4 and 67.6. The archipelago was not played again, and its aim of 275 s was not
attempted: [entry 203](203-where-the-time-goes-on-links.md) accounts for its seconds, and finds 281 even with perfect knowledge.

Real daemons on the cove, behind plain queues and on a busy machine, gave figures that disagree:

| Symbols kept | The old program's build | Old, s | New, s | Median round trip, ms |
|---|---|---|---|---|
| Six for each feed | Release | 63.8, 63.9 | 72.7, 74.4 | 274 to 107 |
| Six, and twelve for each further | Release | 74.1, 73.5 | 93.6, 93.8 | 264 to 171 |
| The same | Development, as the new one is in every row | 60.5 | 61.0 | 289 to 227 |

Only the last row compares like with like, and it is one run. The others may show only that a development build suffers more from a lack of cores. **This needs measuring again on quiet cores.**
In a fleet, it is the marks that spare other traffic.

**The wrong guess** was that a queue which never empties is all waste. With several feeds it is how the radio finds a receiver that is free, and without it the cove took 40% longer.

**What is left.** In a simulated fleet, most of the wait is no longer the sender's queue. A frame needs its sender and its receiver free at the same moment, and waits for that as
[receipts do](135-a-common-rest.md). Only idle time mends that, and the table shows its price. The queue is also not shortened on a link that carries under three quarters of `rate`,
since a long trip there cannot be told from a distant neighbour.

## A very distant link

With a round trip of half a minute or more, no receipt comes in time to be timed. The allowance then stayed at its least, and 1 MB that had taken
800 to 1,000 s took 1,400 s or never came. An older test caught that. The trip that the offers show now counts too, and 23 of 24 runs have their former times exactly.
