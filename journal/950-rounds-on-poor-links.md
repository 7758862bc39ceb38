# 950. Rounds on poor links

**The problem.** Beside 5% of `even` traffic, [ten fleets](780-the-figures-of-0.4.0.md) averaged 1,932 s, and the slowest took 2,794, for targets of 1,750 and 2,200. We expected the slow ones to waste rounds.
**They waste few. Their rounds are long, because one or two links deliver under half of their symbols.** What we mended gains 2 to 3%, and both targets are still missed.

## Where the time goes

These are single runs of 45 MB to 1,000 boats on e2039a34, with every sender and the length of every round traced.

| | Convoys 89205 | Harbours 89206 |
|---|--:|--:|
| Seconds to half of the boats; to the last | 2,372; 2,719 | 2,179; 2,324 |
| Rounds; three a chunk and the fleet's depth would be | 143; 131 | 138; 128 |
| Mean round, s; a silent round over the spells' share would be | 19.0; 11 | 16.8; 11 |
| The worst link in use delivers | 0.45 to 0.47 | 0.48 to 0.49 |
| Most links deliver | 0.6 to 0.79 | 0.5 to 0.78 |
| Those fewest rounds, each just long enough for that link, s | 2,360 | 2,190 |
| Wary boats, pleas, second schedules | None | None |

So the length of the rounds explains a factor of 1.5 to 1.7, and their number under 1.1. Lost timetables, signed talk and the floor played no part.

The poor links are not in crowds. They lead from a crowd to a lone boat, which has one or a few neighbours that the crowd cannot hear. `even` traffic gives such a boat's neighbourhood the same load as a crowd's, so
those few hosts send all of it, and each of their messages spoils a symbol or two. Every sender in the crowd has the same loss there: in one fleet, four senders reached the lone boat with 0.54 or 0.55.
That is why choosing senders by their links gains so little. A link that delivers 0.47 also carries 2.1 copies when each chunk is sent once.

## Two faults

**Relays were left a few symbols short, chunk after chunk.** In one small convoy, a relay lacked 6 to 60 symbols of 20 of the 31 chunks. Its feeder had another listener, so the next chunk, which both lacked, always won the turn. The relay's
weight counted only the missing symbols, so it seemed to be keeping up. The boats behind it got those chunks at the very end, at three rounds each. Top-ups were also sized by the median of what the listener heard from all senders,
and so fell short on the one poor link: whole rounds went on a last 16 to 43 frames.

Now a relay's top-up goes first if it takes at most a fifth of the round, which listeners on better links can spare. It is sized by the sender's own link, whose ratio is now a mean of four figures, and is also learnt from
turns that carry parts of two chunks. An unfinished chunk counts as mostly lacking at a relay.

**The worst link was kept as a share of the coordinator's own ratio.** That ratio moves between 0.7 and 0.8 with whoever is sending near shore. In one fleet the rounds were cut to suit 0.64 while every report said 0.51. The estimate is now a
ratio, which falls quickly at first and rises slowly.

## What they gain

A cell is the geometric mean of one run on each fleet, with 25 MB. A run varies by about 4%, and a mean by about 1.5%. All of it is with whole symbols.

| | Six fleets with poor links, 120 boats, 5% | Ten fresh fleets, 100 boats, 5% | Eight fleets, 70 boats, 10% |
|---|--:|--:|--:|
| Before | 1,239 | 1,118 | 1,864 |
| The estimate alone | 1,235 | 1,104 | 1,822 |
| The top-ups alone | Not run | 1,107 | Not run |
| Both | 1,201 | 1,097 | 1,800 |
| Mean copies on the busiest link: before; both | 2.05; 2.05 | 1.98; 1.98 | 2.63; 2.54 |

Each change alone is within chance, and both together barely outside it. The ten are of each kind, with seed 95051, and nothing was tuned on them. Only the last column's "both" is from the final code, and the rest are from [the trial](950-trials.patch), which differs in details.
At full size the trial took the convoys from 2,719 s to 2,704, and the harbours from 2,324 to 2,195. It let rounds follow a link down to 0.4 of the coordinator's ratio, and the convoys' copies rose from 2.44 to 2.7, so the floor stays at 0.6.
With symbols in halves, the final code takes the eight fleets at 10% from 1,733 s to 1,707, which is within chance, and their copies stay at 2.37.

## What failed

The great hope was to stop sizing every round for the worst link. Three links in a row that deliver 0.75, 0.59 and 0.47 need 5.2 slots for each symbol if each takes only what it needs, and 6.4 in equal rounds. Shorter rounds, with the poor link
taking a turn and a half, should then gain a fifth. They never did. A turn that ends a chunk leaves the boats that do not speak short of it, each top-up needs a margin of its own, and the phase gives the poor link no more turns
until its branch is five chunks behind.

| Trial | Seconds | Against |
|---|--:|---|
| Rounds of 1.5 slots a symbol, six fleets at 5% | 1,124 | 1,096 as it was, although copies fell from 1.84 to 1.69 |
| That, with top-ups sized by the link | 1,133 | |
| That, with every relay's top-up first, however long, and the first eight rounds kept to the timetable | 1,202 | |
| Rounds that follow a link below 0.62 only by the power 0.3 | 1,257 | 1,239 |
| Both mends, with rounds 5% shorter | 1,232 | 1,201 |
| At 10%, rounds a tenth shorter; 7% longer | 1,907; 1,875 | 1,836 |
| At 10%, every relay's top-up first, however long | 1,840 | 1,811 |
| That, and only the timetable's senders may claim the first nine rounds | 1,866 | 1,840 |
| At 10%, the phase is kept when many fall short, and the pace makes no boat wary | 1,836, and one fleet 25% slower | 1,822 |

So the time is flat within a tenth either side of the present length. Rounds of a different length in each phase were reckoned and not built: the convoys have links under 0.5 in two of their three phases, and would gain about 7%, for a new format.

## What stands in the way

With one turn for each chunk on each link, the convoys cannot take under 2,360 s. The ten fleets' mean is only a tenth above [its bound](631-rounds-for-the-worst-link.md#the-roofline-without-a-gate). What is left is in the links themselves: fewer spoilt symbols, or a larger share.
