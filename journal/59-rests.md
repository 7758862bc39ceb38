# A cap that costs what it says, and a radio half a second slow

**The problem.** Leaving a fifth of the air to vessel control made the main job 3.5 times as slow, with at most 33% of the air in use. [The first cap](31-the-cap.md) made the radio seem 2.4 times
slower than its share, to leave room for senders that keep no common time. But in a schedule they do keep one.

## Options

1. A duty cycle in the egress, with a clock that stops while the radio rests. Every strategy would get it for nothing. But its phase needs a clock of its own across the fleet, and a beacon that
   arrives in a rest would seem early. Not built.
2. Keep the slow pace, with less headroom. The pace is then never measured, so a radio 7% slower than its label breaks the cap. Not built.
3. **Rests in the round's layout.** Senders run at the radio's measured pace, and all rest together. A station that senses many is busy no longer than for one. The sender's separate code for a cap goes.

We built the third. A run and its rest take 400 ms, so any ten seconds hold nearly the same share. Pull keeps its old headroom. Only one schedule runs at a time under a cap, since two would rest at different times.

| A strait, 6 MB, three seeds | No cap | 0.8 | 0.5 | 0.3 | 0.2 |
|---|---|---|---|---|---|
| Seconds | 127 | 179 | 289 | 478 | 713 |
| Busiest radio | | 0.66 | 0.42 | 0.26 | 0.18 |

## What failed

That first version broke a cap of 0.2 with 0.28, and with 0.48 on a slow radio, where carrier sense is wide. Two senders that defer to each other spill into the rest, and a run of three symbols never grows the backlog of four that
listeners complained of. No sender can pay that back, since the others' runs keep the air busy anyway. Now a sender is told sooner, a slowed sender that cannot tell which is the stronger stops by chance, and
the duty leaves frames spare for such clashes. How many, and how soon to tell, took five tries. These are 45 MB to 240 boats, which take 867 s with no cap; the first row is one seed, and the others are the worst of three or six.

| Spare frames in 10 s; a sender is told after | Seconds at 0.3 | Air at 0.3, sense 1.5 | Air at 0.2, sense 2 |
|---|---|---|---|
| 30 to 45; one late symbol | 3,413 | **0.307** | **0.210** |
| 75; one late symbol | **over 4,800** | 0.281 | 0.177 |
| 75; 15 ms | 3,823 | 0.285 | **0.201** |
| 90; 15 ms | 3,920 | 0.272 | **0.218** |
| 90; a sixth of a run (kept) | 3,920 | 0.279 | 0.195 |

One late symbol is within the jitter, so it stopped many turns for nothing. **We wanted the time within 15% of the uncapped time over the share, and it is 35% over at 0.3 and 19% at 0.8.** The cap comes first. The spare frames are
wasted on a radio with no wide sense, so a coordinator that hears of no clashes could give them back. That is not built, but [a simpler change](67-a-cheaper-cap-and-slow-radios.md) won most of them back.

A late answer to the probe, timed across a rest, once doubled the rounds for good. Under a cap the probe's own timing now stands. One small run in a dozen still took twice its usual time, and we have not found why.

## Latency

A schedule refused any latency over 200 ms, so at 210 ms the fleet fell back on pull. The limit was only a bound on lies, and is now 800 ms. An election of twelve steps then fills a whole round, and nothing else was needed.

| The strait | 20 ms | 190 | 300 | 500 | 550 |
|---|---|---|---|---|---|
| Seconds | 127 | 154 | 190 | 186 | 204 |
| Pull | 157 | | | 240 | |
