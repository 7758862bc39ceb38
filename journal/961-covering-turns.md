# 961. Covering turns

A host that senses no sender talks through the spells. It spoils its neighbours' symbols, and loses its own messages. A host that senses any sender waits for the rest, as if it had a gate. So we let
boats that no winner reaches send in the spells too, only to keep the hosts around them quiet. **It gained about 2% on small fleets and nothing on large ones, and was not kept.**
[The patch](961-covering-turns.patch) has the code.

## The design

From the fourth step of an election, a delegate with nobody to feed claims the round with a score below any other. The election's own rules then withdraw it if it would jam a listener that has a use for
what it hears. It sends the newest chunk that it holds, and stops covering once it has had six turns for every ten chunks, which bounds its copies. No message changed.

## The best that it could do

A script added the best covers to recorded rounds, with full knowledge, and we [replayed](960-three-sets-of-senders.md#the-replay) those. It found one or two in a round. A cell has the ratios of the median and the worst link between
relays, and the points that control loses on average.

| Fleet of 150 | No covers | The best covers |
|---|---|---|
| convoys | 0.71, 0.58; 1.2 | 0.75, 0.57; 1.0 |
| survey | 0.68, 0.65; 2.8 | 0.71, 0.66; 2.7 |
| patrols | 0.68, 0.58; 1.1 | 0.73, 0.66; 0.9 |
| harbours | 0.66, 0.49; 2.3 | 0.74, 0.55; 1.9 |

The election's own covers gave the median link about two thirds of that gain.

## In the simulator

*Small* is the mean of six fleets of 150 boats with 15 MB: convoys, survey, patrols, harbours, outposts and marina, drawn with seed 601. Traffic is `even` 5% unless stated. A cell has the seconds to the last boat, the points
added in the worst minute, those of the worst boat, and the copies of the busiest link.

| Run | Without | With covers |
|---|---|---|
| Small, seed 1 | 801; 2.2; 7.3; 2.09 | 759; 2.2; 7.2; 1.97 |
| Small, seed 3 | 738; 2.0; 8.0; 1.99 | 736; 2.0; 7.4; 2.00 |
| Small, seed 5 | 752; 2.1; 6.7; 1.98 | 744; 2.1; 6.0; 1.97 |
| Small, seed 6 | 759; 2.2; 6.7; 2.01 | 744; 2.1; 7.5; 2.02 |
| 1,000 boats, convoys 602, seed 2 | 2,086; 2.2; 10.3; 2.03 | 2,057; 2.3; 9.9; 1.97 |
| 1,000 boats, patrols 602, seed 4 | 2,233; 1.9; 11.4; 2.10 | 2,246; 1.9; 12.7; 2.16 |
| The first four small fleets at 10% | 1,077; 2.4; 7.4; 2.46 | 1,058; 2.3; 7.8; 2.27 |
| Those four on physical air, with sense 1.3 | 777; 3.3; 13.7; 1.84 | 803; 4.1; 18.5; 1.81 |
| The same, with an early version of the watch for senders that defer | 784; 1.9; 8.4; 1.92 | 869; 1.7; 7.2; 1.79 |

**Our wrong guess was to believe seed 1.** The median boat of all six fleets was 5 to 11% sooner, which looked like six results. But they shared a seed, and the runs without covers were slow on it. Compare over
several seeds, and not only over several fleets.

Earlier claims, more turns for each boat, and covers with no winner in sight all gave between 754 and 763 s on seed 1.

## Why so little

The fleet waits for its worst link, and covers help the others. In the large `convoys`, these links had the most traffic hidden from their senders, as a share of what a usual boat hears:

| Link | No covers | The election's | The best possible |
|---|--:|--:|--:|
| Into the fleet's last group, by one feeder | 0.70 | 0.70 | 0.70 |
| The same, by another | 0.54 | 0.54 | 0.54 |
| A relay further in | 0.48 | 0.31 | 0.10 |
| A relay near shore | 0.39 | 0.24 | 0.22 |

A cover must be in range of the hidden hosts and out of range of the relay. Where those hosts are the last boats in their direction, there is no such boat.

On physical air a cover also defers to the senders that it is meant to help, and they to it. With covers off wherever a turn had been slowed, the last row took 788 s, which is no gain. Most real radios sense
further than they decode, so the design would seldom run at sea.
