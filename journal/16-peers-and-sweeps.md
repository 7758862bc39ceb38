# Peers and sweeps

**The problem.** The first models of the transfer were fast on the radio that they were tuned for, and doubled their time on
one that was 7% slower. One good number on one fleet therefore proves little. We wanted to know where ours breaks, and whether
an existing tool would have done as well. [bench/](../bench) has the tools, and [bench/results](../bench/results) the files.

Unless a line says otherwise: commit `c0f4a5a` against the baseline, 9 MB, 2 Mbps, 20% loss, seconds to the last boat. That run
found faults, and the rows marked † were measured again at `0943a60`, after the fixes: see [the last section](#measured-again).

| Aim | `links` | `channel` |
|---|---|---|
| Twice as fast as libtorrent | **Missed:** 1.36 times | Not raced |
| Within 5% of uftp on one hop | Met: 2% behind | **Missed:** 16% behind |
| Never worse than the baseline in a sweep of `cove` † | Met | Met |
| No cliff † | Met | **Missed:** near `sense` 2, and at fades in straits |
| Killed relays cost at most 15% † | Met: 6% | Met: 4% |
| A deaf boat does not slow the others † | 3% | 7% |
| An island that rejoins is as quick as a fresh delivery † | Met | Met |
| Time follows hops, and costs stay flat, to 10,000 boats | Met, but control bytes rise by half | † Time does. Memory rises by 60 kB a boat |

## The race

`cove` is 31 network namespaces, 5 hops deep. The programs ran side by side and in turn, on a busy machine.

| Layout | Program | Run 1, s | Run 2, s | Run 3, s | Median | Worst |
| --- | --- | --- | --- | --- | --- | --- |
| cove | libtorrent | 91.3 | 95.9 | 90.5 | 91.3 | 95.9 |
| cove | baseline, links | 71.9 | 73.9 | 73.1 | 73.1 | 73.9 |
| cove | current, links | 67.0 | 65.9 | 67.4 | 67.0 | 67.4 |
| one-hop | uftp | 48.4 | 48.3 | 47.7 | 48.3 | 48.4 |
| one-hop | baseline, links | 127.1 | 76.6 | 77.6 | 77.6 | 127.1 |
| one-hop | current, links | 48.8 | 49.3 | 50.2 | 49.3 | 50.2 |
| one-hop | baseline, channel | 75.7 | 66.9 | 66.4 | 66.9 | 75.7 |
| one-hop | current, channel | 54.3 | 56.7 | 55.8 | 55.8 | 56.7 |

The baseline's 127 s is no accident: an earlier set of three had a 125 s. We did not look for its cause.

**A wrong guess: libtorrent would be easy to beat.** Over one lossy link we had measured 29 to 132 s for 3 MB, against uftp's 16.
But in a mesh a boat has several connections, and while one waits out a timeout the others fill its radio. With small pieces it
takes 91 s. The bytes alone, with headers and loss, take 47.6 s through shore's one radio, so **nothing can be twice as fast
here.** We kept the layout and libtorrent's best settings, and missed. Our own 67 s is 19 s above that floor.

| libtorrent 2.0.8 on `cove`, one run each | 4.5 MB | 9 MB |
|---|---|---|
| 16 kB pieces, BBR with short timeouts, everyone unchoked | 57.9 | 100.9 |
| with pieces of 32, 64, 256 kB | 60.7, 65.7, 92.2 | |
| with the kernel's own timeouts | 61.6 | 101.8 |
| with Reno; a least timeout of 200 ms; `notsent_lowat` 16 kB | 57.9; 59.6; 57.4 | |
| with a loose end game, and rarest first from the start | 62.1 | |
| with 4 unchoked | 55.8 | |
| with 4 requests a neighbour | 57.0 | |
| with 2 requests a neighbour | | 98.2 |
| **with 16 requests a neighbour, one second's worth (chosen)** | **54.8** | **91.4** |
| that, with a least timeout of 5 ms; and Reno as well | | 91.9; 90.5 |
| that, with 32 kB pieces; with 4 unchoked; with 2 | | 99.6; 109.8; 153.1 |

The race favours libtorrent where it can: it is given the torrent and its connections before the clock starts, while our
manifest crosses the air on the clock, and the network adds no delay. The kernel's shaping has no collisions, so `channel` is
raced on one hop only.

## Sweeps

![Sweeps on cove](../bench/results/sweep-cove.svg)

That is 30 boats and three seeds. [The same on `straits`](../bench/results/sweep-straits.svg), 16 hops and one seed, leaves out the
delta. We call a step of 30% between neighbouring points a cliff. Three remain, all on `channel`, and none passes the baseline:

| Fleet | Step | Before | After | Baseline, after |
|---|---|---|---|---|
| `cove` | `sense` 1.8 to 2 | 199, 191, 209 | 273, 286, 299 | 304, 298, 304 |
| `straits` | `sense` 1.6 to 1.8 | 224 | 322 | 347 |
| `straits` | no fades to 50 ms | 223 | 311 (390 at 500 ms) | 366 (428) |

The busiest link passes two copies at 45 and 50% loss on `channel`, and at 50% on `links` in `straits`. At 50%, loss alone costs two.

Earlier sweeps found worse. At `9ae933e`, `sense` 2 took 418 s on `cove`. At `9488594` it took 252, better than now, but deltas of 100 and
300 kB lost to the baseline, and so did 200 ms fades on `straits` (400 against 391). **Another wrong guess:** that one small fleet is
enough. `cove` hardly feels fades, which cost up to 75% in a long strait.

## Other fleets

Seeds 1, 2 and 3. These fleets were in use while both transfers were tuned, so they are no longer unseen: `bench/fleets.py --seed` draws fresh ones.

| Fleet | Boats, hops, mean degree | `channel` | Baseline | `links` | Baseline |
|---|---|---|---|---|---|
| `anchorage` | 300, 3, 200 | 184, 251, 166 | 294, 301, 289 | 71, 71, 78 | 127, 127, 128 |
| `straits` | 100, 16, 20 | 223, 231, 224 | 355, 373, 368 | 126, 130, 127 | 179, 165, 180 |
| `edge` | 200, 8, 19 | 199, 205, 197 | 388, 388, 400 | 85, 84, 83 | 136, 128, 140 |
| `sparse` | 150, 22, 6 | 290, 290, 287 | 423, 438, 420 | 147, 149, 148 | 180, 177, 177 |
| `isles` | 240, 12, 20 | 215, 214, 218 | 379, 369, 379 | 97, 97, 97 | 112, 113, 113 |
| `cove` | 30, 5, 9 | 186, 188, 188 | 304, 284, 277 | 75, 76, 74 | 88, 88, 87 |

The busiest link carried at most 1.82 copies (the baseline: 2.92).

## The slowest boats

On `isles`, seeds 1, 2 and 3, each against the same seed undisturbed.

| Scenario | Measured | Program | Seconds | Undisturbed | Worst |
| --- | --- | --- | --- | --- | --- |
| `killed-channel` | the last boat still connected | baseline | 376 / 367 / 366 | 379 / 369 / 379 | -1% |
| `killed-channel` | the last boat still connected | current | 239 / 229 / 221 | 215 / 214 / 218 | +11% |
| `deaf-channel` | the last of the other boats | baseline | 386 / 384 / 380 | 379 / 369 / 379 | +4% |
| `deaf-channel` | the last of the other boats | current | 249 / 253 / 308 | 215 / 214 / 218 | +41% |
| `rejoin-channel` | from rejoining to the last boat | baseline | 170 / 176 / 193 | 379 / 369 / 379 | -49% |
| `rejoin-channel` | from rejoining to the last boat | current | 116 / 123 / 128 | 215 / 214 / 218 | -41% |
| `killed-links` | the last boat still connected | baseline | 118 / 131 / 121 | 112 / 113 / 113 | +16% |
| `killed-links` | the last boat still connected | current | 96 / 96 / 103 | 97 / 97 / 97 | +7% |
| `deaf-links` | the last of the other boats | baseline | 111 / 114 / 114 | 112 / 113 / 113 | +2% |
| `deaf-links` | the last of the other boats | current | 97 / 98 / 99 | 97 / 97 / 97 | +2% |
| `rejoin-links` | from rejoining to the last boat | baseline | 77 / 78 / 79 | 112 / 113 / 113 | -30% |
| `rejoin-links` | from rejoining to the last boat | current | 61 / 60 / 61 | 97 / 97 / 97 | -37% |

The deaf boat's cost on `channel` is a regression: at `9488594` it was 12, 3 and 6%.

## Growth

A round fleet with 30 boats in range and shore in the middle, 1 MB, one seed. [The charts](../bench/results/growth.svg).

| radio | program | boats | hops | last boat, s | control a boat, kB | control a boat, B/s | memory a boat, kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| channel | baseline | 100 | 3 | 37.7 | 3.5 | 92.2 | 23.1 |
| channel | baseline | 300 | 5 | 50.1 | 4.2 | 84.2 | 57.4 |
| channel | baseline | 1000 | 8 | 64.9 | 4.4 | 67.7 | 52.6 |
| channel | baseline | 3000 | 13 | 75.6 | 4.5 | 59.6 | 55.4 |
| channel | baseline | 10000 | 22 | 98.3 | 5.1 | 51.5 | 53.3 |
| channel | current | 100 | 3 | 24.3 | 8.5 | 348.2 | 141.1 |
| channel | current | 300 | 5 | 32.1 | 8.3 | 259.9 | 52.7 |
| channel | current | 1000 | 8 | 34.0 | 9.0 | 263.4 | 86.8 |
| channel | current | 3000 | 13 | 41.6 | 9.3 | 224.5 | 109.0 |
| channel | current | 10000 | 22 | 109.9 | 16.6 | 151.3 | 232.8 |
| links | baseline | 100 | 3 | 16.3 | 109.6 | 6712.8 | 44.7 |
| links | baseline | 300 | 5 | 18.4 | 105.7 | 5734.5 | 65.2 |
| links | baseline | 1000 | 8 | 23.1 | 113.5 | 4903.7 | 75.0 |
| links | baseline | 3000 | 13 | 30.6 | 122.8 | 4018.0 | 74.4 |
| links | baseline | 10000 | 22 | 41.4 | 135.3 | 3266.5 | 73.2 |
| links | current | 100 | 3 | 13.6 | 75.5 | 5552.9 | 104.2 |
| links | current | 300 | 5 | 15.4 | 82.7 | 5385.0 | 112.4 |
| links | current | 1000 | 8 | 18.1 | 95.4 | 5271.6 | 98.3 |
| links | current | 3000 | 13 | 23.1 | 108.1 | 4675.0 | 99.1 |
| links | current | 10000 | 22 | 30.2 | 117.0 | 3876.8 | 95.1 |

Memory is the whole simulator's, less that of a run with 10 boats, so it includes the lab's own state and is mostly noise below 1,000 boats.

On `links` each hop adds 0.9 s, and memory is flat. A boat's control bytes rise by half over a hundredfold fleet, while their rate
falls. On `channel` the run of 10,000 is slower than the baseline's (median 89 s, 99th percentile 104 s, and 9009 boats after 70 s), and
memory a boat more than doubles. At `9ae933e` the same run took 57 s and 111 kB. We have not found the cause.

## Measured again

At `0943a60`, on the same seeds. `bench/results/sweep-cove.*` are from this run, and `race.csv` from [a later one](47-what-real-processes-lost.md#measured-afterwards); the other files there are from the first.

| | `c0f4a5a` | `0943a60` | Baseline |
|---|---|---|---|
| `channel`, the others with a deaf boat among them (undisturbed: 221, 217, 215) | 249, 253, 308 | 227, 230, 229 | 386, 384, 380 |
| `channel`, relays and a tenth of the fleet killed | | 230, 220, 224 | 376, 367, 366 |
| `links`, the same two (undisturbed: 95, 97, 96) | | 98, 96, 97; 96, 97, 102 | 111 to 114; 118 to 131 |
| `channel`, `cove` at `sense` 2 (at 1.8: 196 to 198) | 273, 286, 299 | 255, 265, 257 | 304, 298, 304 |
| `channel`, 1 MB to 100, 1,000 and 10,000 boats (3, 8 and 22 hops) | 24, 34, 110 | 24, 32, 52 | 38, 65, 98 |
| and control a boat, kB | 8.5, 9.0, 16.6 | 8.6, 8.9, 10.1 | 3.5, 4.4, 5.1 |

The deaf boat's cost fell when boats stopped serving a neighbour that wastes what it is sent ([27](27-liars.md)). The run of 10,000 was
already well (55 s) before we changed anything for it, so its cause was never seen; a change of tempo now gets more notice in a wide
fleet, which is a guess. Memory in `sim` is 96 kB a boat at 1,000 and 152 at 10,000, since each neighbour's list is a bitmap of boat numbers.

**What we tried on each miss.**

- *libtorrent, twice over.* Pull (72 to 74 s), pull with repeated grants, and push (66 to 67 s): see [11](11-links.md). The floor is 47.6 s and
  half of libtorrent is 46.
- *A wide `sense`.* Skipping slots, stopping the weaker sender, a fixed and a learnt distance, and a coin: see [12](12-the-beat.md). What
  is left is senders with no neighbour in common, which no message can reach within an election. On `isles` at `sense` 2 we are only level
  with the baseline: 366 to 413 s against 401 to 412.
- *Fades in a strait.* Four margins, more steps, and two chunk sizes (312 to 405 s). A relay that falls short waits three rounds, and a
  strait has no second relay to stand in.
