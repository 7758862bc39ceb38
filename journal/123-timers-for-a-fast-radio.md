# Timers for a fast radio

**The problem.** 45 MB took 173 s to reach 1,000 boats at 20 Mbps, and 78 s at 100. Several waits were counted in frames, which last 6.25 ms at 2 Mbps but 0.85 and 0.37 ms at those rates. Jitter, late timers and the disk do not shrink with them.

Each row adds to those above it. The figures are seconds on `bay.csv`, one run each, and runs differ by about 3%.

| Change | Why | 20 Mbps | 100 Mbps |
|---|---|--:|--:|
| None | | 229 | 77 |
| A symbol is late only after some milliseconds, and not after four slots | Jitter passed for an interferer 2,202 times, and senders then kept apart for nothing | 124 | 76 |
| A timing cannot make a fast radio seem quicker than its rate | A batch of 40 lasts 15 ms, in 10 ms of jitter. Listeners answered before its late frames came, and found 297 µs for 370. The queue then overflowed | 125 | 75 |
| A symbol is queued at least 4 ms early | Timers that were a frame late left one slot in seven empty | 125 | 71 |
| Chunks of 1,024 symbols | A round's fixed time is worth more frames | 124 | 69 |
| About 30 ms in each round for the relay's disk | Relays began too late to finish a chunk | Within the margin for loss | 66 |

The archipelago then took 128 and 64 s.

**What failed.** Control slots two to four times as long, so that they hold as many beacons as at 2 Mbps, made better elections and cost as much as they gained: 131 s and 68 to 83 s. Adding the disk's 30 ms on top of the margin for loss cost 4 s at 20 Mbps.
Chunks of 1,450 symbols gained 2 s at 100 Mbps, but need twice the memory and a code twice as long, so they were not kept.

**The roofline at 100 Mbps.** Three copies at 20% loss take 43.5 s of frames. A round must also hold a margin of 4%, 30 ms of latency, the relay's disk and 47 ms of control slots, most of that guard time. That makes 0.6 s, and 99 rounds and a start of 4 s make 63 s.
With the largest chunks that a manifest allows it is about 62. So the target of 55 s needs rounds that overlap, with the next hop starting before the election has closed. That was not tried.

**On fresh seeds** (7101 to 7103), the archipelago took 123, 128 and 123 s at 20 Mbps, where it had taken 192, 206 and 141. At 100 Mbps it took 64, 63 and 64 s, for 80, 78 and 79. Real daemons were not timed at these rates.
