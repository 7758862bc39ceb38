# 721. A schedule on a radio whose frames take seconds

**The problem.** No schedule began if a frame took over 0.8 s, so pulls did the work ([20.4](bugs/20.4-a-far-slower-channel-collapses.md)). On 100 boats that was far worse than the known factor of four:
9 MB took 1,500 s for 189, and the busiest link carried 6.2 copies. The target is 1.5 times the time with no delay. **It is met for the main job's size at 0.9 s, and missed for small deltas.**

| Seconds until the last boat | 20 ms | 0.9 s, before | 0.9 s, now | 2 s, before | 2 s, now |
|---|--:|--:|--:|--:|--:|
| 5 MB to five boats, seeds 7211 to 7213 | 99; 100; 95 | 419; 471; 420 | 160; 151; 154 | 420; 410; 403 | 205; 217; 192 |
| 9 MB to `bay.csv`, seeds 7211 and 7212; "before" is seed 1 | 184; 189 | 1,500 | 414; 437 | 1,411 | 525; 520 |
| 45 MB to `bay.csv`, seed 7211; at 2 s, seed 1 on a trial build | 841 | Not played | 994 | Not played | 1,604 |

The busiest link now carries 1.6 to 1.9 copies at 0.9 s, and 1.8 to 2.4 at 2 s.

## A boat measures it for itself

The limit was there because a false latency makes rounds long and clocks race. So a higher one must not rest on anybody's word. A boat that hears of a latency between 0.8 and 3 s pings six neighbours, drawn by lot,
and believes only as much as the first answer shows. A liar can hold back its own answer, but not the others'. The boat that probes does the same when its asker's answers are that slow, and refuses a long wait that varies, which is a queue's.
The result holds for ten minutes. A radio with a usual latency sends no such pings unless somebody lies, and its calm runs are the same to the bit.

A liar that fills a boat's table with made-up names can win all six lots. That boat may then believe 3 s, where it believed 0.8. `driftnet-lab attack` was not run on this.

**Boats on 0.3.0** refuse such a schedule. Members therefore take their adverts as needs, as they do in a wary fleet, and send to them. We imitated such boats by having them neither join nor begin a schedule.
With half of the boats so, 9 MB took 584 s at 0.9 s, and with all but shore 556 s, for the 1,500 of an old fleet. The busiest link carried 3.0 and 3.5 copies. The real old program was not played.

## What each change gained

These are 9 MB on `bay.csv`, with seed 1, so each is good only to about 40 s.

| | 0.9 s | 2 s |
|---|--:|--:|
| The limit raised, and nothing else | 423 | 682 |
| No frames for a late start in each chunk's share of a turn | 367 | 544 |
| Twice as many symbols before the election | 382 | 686 |
| Four steps in the election, for five | 428 | 644 |

A round has spare frames, since a relay gets the end of its chunk late. A round that is lengthened to fit its election carries several chunks, and each was given all of those frames.
Taking them away everywhere cost 45 MB, whose rounds hold one chunk, 1,187 s for 1,032. So they are left out only where the round is lengthened anyway. That gave 346 s, and 342 for 353 at 0.7 s, with 1.5 copies for 1.8.

## What stands in the way

An election needs five steps, so a round lasts six latencies: 5.4 s at 0.9 s, where a chunk of 9 MB needs 2.9. Chunks are cut at `publish`, before anybody has measured the latency. So a round carries two chunks, a claim names only one,
and step 0 comes as the round's first symbols arrive, when no listener can yet say what it will lack. The waits of the floor and of the pace check are also counted in chunks. In the run of 437 s, boats pleaded from 40 s on and the whole fleet turned wary, with no liar.
Chunks and waits that follow the measured latency are the next things to try. By reckoning, the late start alone costs a round of the main job 14% at 0.9 s and 32% at 2 s.

Beyond 3 s pulls still do the work, and a radio that is far slower than its `rate` still collapses.
