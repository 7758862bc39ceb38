# What did not shorten a round

**The problem.** With no slip at all, [the margin, the control slots and the fill](182-every-second-of-a-run.md) still cost about 95 s. We tried a new design against each, and against the tail. None was built into the product.

The figures are from [the model of beacons](114-searching-for-better-bids.md) with [this patch](185-model.patch), on tuning fleets of 1,000 boats. A mean is good to about 3 s.

## The margin: let a sender run over

A relay that is a few symbols short costs three rounds, so each round has three standard deviations to spare. A sender could instead run on into the next round for a relay that asks.
We gave that design every advantage: a regular sender that is under 30 symbols short gets them free, and nobody is jammed.

| 60 fleets | Mean, s |
|---|--:|
| Today, with 48 frames of margin | 823 |
| Running over, with 48; 38; 28 frames (`forgive=1`) | 822; 819; 820 |
| Every listener is made whole for free, with 48 frames (`forgive=2`) | 821 |

Even free of cost it gains 4 s. With less margin the other listeners fall short, and their top-ups take back what the shorter rounds save.

## The control slots: keep last time's winners

Behind a lone relay the same boats win every third round, so most elections seem needless. In this design the winner of three rounds ago claims at once and gets 16 points more, and the election has fewer steps.

| The 56 fleets of 120 that have a lone relay | Mean, s | The crowds among them |
|---|--:|--:|
| Today, 12 steps | 870 | 830 |
| 8 steps alone | 871 | 823 |
| Standing claims, with 12; 8; 6; 4 steps (`standing=1`) | 868; 867; 880; 957 | 830; 826; 821; 815 |

A single chain gains up to 15 s. A fleet with several branches loses far more, since its pattern is never quite periodic. The slots are the same for the whole fleet, and the coordinator cannot tell the two kinds apart.

## The fill: short rounds at the start and the end

We only reckoned this one. A chain in which every three hops are fully busy holds one chunk for each three hops. To go from small chunks to large ones, the chain must come to hold more bytes, and the far end stands idle
for just as long as the small chunks had saved. The far end has no spare round in which to catch up. [An earlier entry](14-where-the-time-goes.md#not-built) reached the same result.

## The tail: a code across chunks

A boat that holds the whole delta sends parity over all chunks, whenever that serves a quarter more than its best XOR. Any such round helps every boat, whatever it lacks, and parts of chunks count.

| | Without | With (`mds=3`, or 6 with reboots) |
|---|--:|--:|
| 50 calm fleets | 824 | 824 |
| A coast on which a tenth reboot each minute, 11 runs | 742 | 743 |
| That, with the median lag below | 721 | 722 |
| That lag, and XOR of up to twelve chunks in place of parity | 721 | 721 |

XOR already mends most holes for free, in rounds that carry new chunks. What is left at the end is a last chunk crossing the last hops, and parity cannot speed that, since a relay may pass on only a whole verified chunk.
[Entry 125](125-boats-that-reboot.md) was wrong to expect that reboots need such a code. The model's listeners do not tell how much parity they hold, which may hide a small gain.

## The median lag

Entry 125 let no listener weigh more than the median at its hop. That gains 21 s with reboots, but the 50 calm fleets take 846 s for 824 s, and the archipelago 858 s for 805 s.
At half strength (`soft=0.5`) it gains as much with reboots, and costs calm fleets 4 s. Calm fleets are the main job, so it was not built.

## Smaller ideas

| Idea | Mean, s | Without it |
|---|--:|--:|
| A boat's importance falls with the delegates abreast of it, and less with the others (`abr=0.5`) | 827 | 824 |
| A claim that is out of phase must keep 60% of its utility (`shareo=0.6`) | 872 | 870 |
| With a phase, listeners further out weigh more (`fwdn=0.5`) | 877 | 870 |

## What is left

A few fleets are far slower than a central scheduler. `fleet outposts --seed 10` takes 1,104 s in the model, and its yardstick is 844 s. Its three lone relays need a rhythm that no greedy choice found, so one of them runs at three quarters of the pace.
A plan from shore might win 5 to 10 s of the mean on such fleets. We did not try it.
