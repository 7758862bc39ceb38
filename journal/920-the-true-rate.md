# 920. The true rate

Spells were sized by `radio.rate`. A radio at half of that filled their rests, and control lost 32 points
([38.1](bugs/38.1-a-slow-radio-drowns-vessel-control.md)). A sender now learns from its listeners how long its symbols take.
[The manual](../docs/internals/transfer.md#the-true-rate) says how.

Unless it says otherwise, a figure is one simulated run of 15 MB to `fleet survey --boats 150 --seed 9201`, beside 5% of `even` traffic. A cell has
the seconds, the points that control loses in its worst minute, and those of its worst boat. Times vary by 5%, and so small a fleet's worst minute by half a point.

## Which evidence

| Evidence | Verdict |
|---|---|
| The socket's queue, or transmit timestamps | Not built. A radio behind Ethernet gives neither, so a second way would be needed anyway. |
| The probe's batches | They hold the air for a quarter of a second, and say nothing once the schedule has begun. |
| The least delay of symbols, against that of small frames | Not built. It ignores other senders, but fails on a queue that grows, which is just what a slow radio has. |
| **The mean gap between symbols that were queued together** | Chosen. It needs no clocks, and a queue does not change it. A host that reads its socket late only adds noise, so no kernel timestamps are needed. |

One gap is wrong by 4 ms under the lab's 10 ms of jitter, so twelve show a halving and about 250 show a sixth. Listeners judge the newest 12, 24, 48
and so on. Only the sender knows which symbols went together, and a spell may hold just one. Both are what the marks are for.

**Two senders that defer to each other give the same gaps as half the rate.** A mark behind a symbol measures that wait alone. We made two wrong guesses here:

- We took the wait off every estimate. But a mark behind a symbol often waits longer than a symbol behind a mark, so a radio at a quarter of its
  rate was told to speed up, 252 changes of figure in one run. Now waits can only withhold a slower figure.
- Two standard errors seemed enough to agree that a radio is slow. But a trial asks dozens of times, and on physical air a right rate's settled figure
  changed 51 times. With 3.2 it changed 14 times. Such a figure lasts for a few seconds, and the alert needs 300 symbols in a row at under 60% of the rate.

## Agreeing on the period

| Option | Verdict |
|---|---|
| The fleet takes the slowest rate that anyone reports | One bad radio, or one liar, would slow 1,000 boats. |
| The period stays, and the symbols in a spell vary from period to period | All would agree. But it changes every sender's keeping of spells, and at a third of the rate two symbols would block 40 ms. |
| **Each sender has its own figure, in steps of 19%, and starts from its neighbours'** | Chosen. Stations with the same radio mostly inherit one figure along the delivery's way. |

## Each change alone

| Step | Half the rate | A quarter, 8 MB |
|---|---|---|
| The config tells the truth, before this work | 1,253; 2.9; 7.6 | 1,441; 3.3; 7.9 |
| Spells follow the timed rate | 1,442; 4.5; 8.3 | 2,275; 17.4; 47.3 |
| Waits only withhold, and talk follows | 1,321; 3.6; 8.4 | |
| The same, with longer control slots: more overhead, and long steps too | 1,419; 3.5; 7.5, and 1,377; 4.1; 8.2. Dropped | 2,242; 21.2; 45.1 |
| The floor and pulls follow, slots may be four times the nominal, and rests are 7% and 15% longer | 1,474; 3.2; 5.6 | 1,932; 2.5; 4.2 |
| Rests 4.5% longer, and rounds forget what was measured before the rate was known | 1,392; 3.0; 5.9 | 1,945; 2.3; 5.8 |

At a quarter the harm grew from minute to minute. Rounds of the longest slots that boats accepted could not carry a chunk, so boats starved, and the floor
sent at the stated rate. A boat that yields now accepts slots of twice that length. A coordinator uses them only if its slow radio carries under a quarter of the stated rate,
since a boat on 0.4.0 refuses such a schedule, and is then fed only by the floor.

Without the last row, one run had eight rounds of 45 s for the usual 17, and took 1,714 s. The symbols that a trial had held back had passed for loss.

Control's loss is at its limit even with a true config, because its tries are no further apart on a slow radio. That is why the rests grow.

With 30% of the radios at half the rate, the fleet took 1,445 s, as if all were slow, and a link carried 2.2 copies. Lower bids for slow senders gained
nothing: 1,534 s with a third of the weight, and 1,501 with a twentieth.

## Other cases

These are from the end of this work, and before listeners told senders of spills. The first column is the old code, told the truth. Rows marked * are from a few commits earlier.

| Case | With a true config | Now |
|---|---|---|
| The right rate | 627; 2.3; 6.5 | 626; 2.3; 6.7 |
| The right rate on physical air, with sense 1.3 | 710; 3.6; 15.8 | **917**; 2.9; 16.0. Earlier steps took 738 to 817 s |
| 0.7 of the rate | 891; 2.9; 8.6 | 951; **3.8**; 7.7 |
| Half, with gates* | 795; 1.7; 5.6 | 883; 1.8; 6.9 |
| Half, under a cap of a half, 6 MB* | | 1,643; 0.7; 2.0, with at most 34% of the air |
| Half, beside relayed messages, 8 MB* | 994; 3.4 | 1,241; 2.9 |
| Half, 45 MB to `fleet survey --seed 9202` | | 3,507; **3.8; 11.4**, with 1.86 copies |

The last row lost 2.0 points over the whole delivery, and its worst minute has not been traced. It was 3,778; 5.2; 10.5 while a figure that was one step too slow
took most of a minute's symbols to correct. On physical air, two senders that defer to each other each hold symbols back while their trials last.

The histories of 5 MB on a strip of 30 boats are the same byte for byte as before, on a silent channel and on links. The swarm's first 24 seeds from 200000000 pass.

## Liars

At first a change needed two names, and answers were signed only in a wary fleet. A captured boat with many names then stopped a delivery on a strip of 30 boats: it
made its neighbours 32 times slower, and at that pace they sent too few marks to be put right. At half the rate, it made control lose 16 points. Answers are rare, so they now always have a proof and a serial
number, as pleas do. With two such boats, 5 MB took 453 s, where it takes about 220, and at half the rate control lost 0.9 points over the delivery.

Two captured boats beside one sender can still slow it 32 times, and one can slow it four times if the sender has at most three neighbours.

## Not done

- **A radio that is quicker than stated** is safe, and gains nothing beside other traffic. Following it would let a neighbour's word take more air than the config allows.
- **A cap on a silent channel** is still broken by a fall in the rate ([38.2](bugs/38.2-a-fall-in-the-rate-breaks-a-cap.md)).
- **No boat on 0.4.0 was played** beside these senders. It should pass over the marks, and be fed at half the pace if no newer listener is near.
- **A shortfall of about a sixth** takes each sender most of a turn to find. At 1.7 Mbps control lost 4.0 points in the worst minute.
- **When the rate halves in mid-delivery,** other traffic doubles too, to 10%. The worst minute lost 5.3 and 6.7 points in two runs, for a limit of 5 at that load.
