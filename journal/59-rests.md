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
listeners complained of. No sender can pay that back, since the others' runs keep the air busy anyway. Now one late symbol is enough, a slowed sender that cannot tell which is the stronger stops by chance, and
each round leaves 30 frames spare. That is 6% of a 45 MB release's air and up to two thirds of a small one's, so **small releases under a cap are slower than the table**: 6 MB on a square took 20% over its share, before the allowance for
short rounds was raised by half again.

## Latency

A schedule refused any latency over 200 ms, so at 210 ms the fleet fell back on pull. The limit was only a bound on lies, and is now 800 ms. An election of twelve steps then fills a whole round, and nothing else was needed.

| The strait | 20 ms | 190 | 300 | 500 | 550 |
|---|---|---|---|---|---|
| Seconds | 127 | 154 | 190 | 186 | 204 |
| Pull | 157 | | | 240 | |
