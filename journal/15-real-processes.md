# Real processes: do they agree with the simulator?

The transfers were tuned in `sim`. This is an independent check of them in the [rig](10-the-rig.md), at `bb26268`, which
is before the defences of [26](26-wrong-symbols.md) and [27](27-liars.md). Every run is listed.

## The bay, against the baseline

100 boats and 9 MB. The baseline (`61eb8df`) and the new version were timed alternately on a quiet machine with 32 cores,
both radios side by side, on three seeds drawn for the purpose: 460153, 854902 and 900345.

    driftnet-lab rig scenarios/bay-channel.toml --seed 460153 --set warm_up=40s --set settled_for=2s

| | `channel`, baseline | `channel`, new | `links`, baseline | `links`, new |
|---|---|---|---|---|
| Last boat in `rig`, s | 326.0, 328.5, 321.5 | **196.8, 193.6, 191.5** | 97.9, 98.1, 97.6 | **84.6, 85.3, 83.9** |
| The same seeds in `sim` | 326.9, 328.6, 350.7 | 203.3, 202.2, 193.8 | 101.9, 99.3, 99.5 | 87.9, 87.4, 87.3 |
| Busiest link, copies | 2.01, 2.02, 2.04 | 1.43, 1.58, 1.43 | 0.62, 0.57, 0.60 | 0.84, 0.93, 0.92 |
| Worst boat's memory, MB | 26.9, 28.3, 27.2 | 28.9, 30.4, 29.2 | 19.8, 20.9, 19.9 | 23.6, 23.5, 23.6 |
| Worst boat's CPU, s | 1.9, 1.8, 1.9 | 1.9, 1.8, 1.9 | 2.6, 2.1, 2.1 | 2.8, 2.6, 2.5 |
| Most written by a boat, MB | 39.8 | 41.9 | 40.5 | 42.6 |
| Radio late, p99, ms | 0.9, 0.8, 0.9 | 1.6, 1.2, 1.2 | 1.4, 0.8, 0.9 | 1.4, 1.1, 1.0 |

All six new runs met their `[expect]`, and were 1 to 4% faster than `sim`. The baseline missed both its 240 s and its two
copies on `channel`. No run broke a promise. The gain costs 2 to 4 MB of memory, and on `links` a busier busiest link.
Of the bytes written, 9 MB are the delta and 20 MB the new model; the other 13 MB were not traced.

## The long scenarios

No quiet machine could be had for these, so each ran once on a busy one, unchanged. Its load was about 1,000 for the first
three minutes, from another rig, and 20 to 125 from the sixth. The bays' folders were in memory.

| Scenario | `[expect]` | In `rig` (in `sim`) | Radio late, p99 | Result |
|---|---|---|---|---|
| `line-channel`, 45 MB over nine hops | met | last boat 856.6 s (849.4) | 3.2 ms | pass |
| `bay-rollback-under-load-channel` | met | rollback heard in 1.8 s (2.5) | 9.0 ms | pass |
| `bay-rollback-under-load-links` | met | 2.1 s (2.3) | 6.5 ms | pass |
| `bay-good-then-bad-channel` | met | 3 boats ran the bad one; 0.8 s (0.6) | 22 ms | **fail**: 10 ms is allowed |
| `bay-good-then-bad-links` | met | 3 boats; 1.3 s (1.7) | 32 ms | **fail** |

The two failures moved their first release while the load was at its worst, and lost no frame. That points to the machine,
but they have not been rerun, and are failures until they pass on a quiet one.

On the line a boat wrote 650 MB (the model is 600 and the delta 45), and used 1% of a core. The worst used 32.8 MB of
memory, which is over the target of 32. That was before `9c650ee`, and was not measured again here.

## Tests that had changed

The same check read the changes to tests from the baseline to `c0f4a5a`. Two had lost something.

- Three tests let shore meet a boat first, once it refused to sign a stage without. So their boats no longer started from
  new. Now they do again.
- The rig's fault test came to cut shore off, which proves more about the boats. But it lost a rollback that lands while a
  version is being built, travels in to shore, and is followed by a release. Both endings now run. The restored one's last
  release loads, since shore now rightly recalls one that does not; the other ending keeps that case.

Playing that test's scenario in `sim` on many seeds found two stalls that single runs had hidden.

| Stall | Seen | Cause | After the fix |
|---|---|---|---|
| `channel`: a small release straight after another | 20 to 50 s for 50 kB, where 7 s is usual | It waited for the old beat, and was not advertised when that ended (`ac984d8`) | 100 seeds of 100 pass |
| `links`: a boat that had been paused | 20 s lost in half the seeds; 40 of 100 failed | It woke past a download's deadline, and shunned its only provider as a dripper | 100 of 100 pass; one still loses 20 s, for a reason not traced |

## Run again, with the defences

Once each at `b8ce65e`, unchanged, side by side. The rig ran at a raised priority and other work at idle priority, so that the radio kept time.

| Scenario | In `rig` | Radio late, p99 | Result |
|---|---|---|---|
| `bay-good-then-bad-channel` | 3 boats ran the bad one; the rollback was heard in 0.6 s | 3.4 ms | pass |
| `bay-good-then-bad-links` | 3 boats; 1.9 s | 1.6 ms | pass |
| `bay-channel` with a 45 MB delta and a 46 MB model | last boat 859 s. The worst daemon: 30 MB of memory, 1% of a core, 96 MB written | 2.5 ms | pass |

## A thousand on one machine

`canary-channel` at `a70a795`, seed 9011, on 32 cores with the boats' data in memory. A few simulations ran beside it at the lowest priority.

| | Median boat | Last boat | Radio late, p99 | Worst daemon |
|---|---|---|---|---|
| `rig` | 848 s | **919 s, which misses the 900** | 2.5 ms | 31 MB, 12 s of CPU, and 28 s waiting for a core |
| `sim` | 816 s | 881 s | | |

They agree within 5%, but there is not 5% to spare. With 30 canaries reporting, twice as much of the air is talk as in `kestrel-channel`.
Two earlier runs, on a machine that was busy with other work, were stopped when they were on course for 1,400 and 1,150 s. `canary-links`, seed 9021, took **377 s, which misses its 360**,
against 345 in `sim`; the whole test suite ran beside it, and the radio was 6.2 ms late at p99. Two more seeds of each are still owed.

## Timed alternately, again

The baseline against `6a0fbc5` on a quiet machine, three runs each. `bay-links`: 99 to 100 s, against 85. `bay-channel`: 322 to 344 s, against 192, 194 and
**245**, which misses its 240. That code could [take a crowd for a storm](40-bad-weather.md), and the slow run is as much slower as that would make it, but its logs were not kept.
The new code took 15% more CPU.
