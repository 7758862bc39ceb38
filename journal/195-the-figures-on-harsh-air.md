# The figures on harsh air

These are seconds until the last of 1,000 boats, on seeds that nothing was tuned on, with a model of 60 MB and a stage of 3%. "Before" is `6c45c0b3`.
"After" is `1d45385b`, which has entries [191](191-false-alarms.md) to [194](194-senders-on-real-air.md), and also the quiet start and the changes to reports and to the cap.

| Before; after | Seed 1000501 | 1000502 | 1000503 | Mean | Target |
|---|---|---|---|---|---|
| `wide-sense` | 892; 895 | 924; 923 | 918; 950 | 911; **923** | 880, missed |
| `swell` | 1,126; 830 | 1,274; 849 | 858; 929 | 1,086; **869** | 880, met |
| `rough` | 1,008; 980 | 1,029; 969 | 1,027; 983 | 1,021; **977** | 920, missed |
| `physical` | 1,013; 1,013 | 1,071; 1,020 | 1,049; 1,003 | 1,045; **1,012** | 980, missed |
| `sea` | 1,453; 1,447 | 1,611; 1,554 | 1,433; 1,444 | 1,499; **1,482** | 1,200, missed |

No run broke a safety promise. The busiest link carried 1.56 copies, where it had carried 1.68. We did not time a rollback, since none of entries 191 to 194 touches records or the open slots.

Three seeds are few. The slightly earlier `758af7f2` has the same changes for harsh air, and on the same seeds its means were 929, 831, 980, 1,013 and 1,421 s.
On tuning seeds, entries 192 to 194 together took `physical` from 1,046 s to 1,009 s and `rough` from 989 s to 980 s over six seeds, and `sea` from 1,593 s to 1,388 s over three.
So the gain in `sea` is unproven, and `wide-sense` may be 10 to 20 s **slower** than before.

## Calm air

Thirty drawn fleets (`race --for report --skip 1200 --seeds 3`) took 833 s on average at `1d45385b`, and 27 kept the promise. The same thirty took 850 s at `6c45c0b3`, and 830 s in [entry 186](186-the-channels-figures-again.md), before entries 192 to 194.
The difference of 3 s is within the noise, though all three surveys were slower. The busiest link carried 1.55 copies.

| Shape | Seconds | Shape | Seconds |
|---|---|---|---|
| anchorage | 865, 864, 864 | marina | 755, 756, 757 |
| convoys | 884, 908, 937 | outposts | 855, 876, 864 |
| crowd | 848, 831, 845 | patrols | 920, 880, 895 |
| harbours | 838, 871, 815 | survey | 795, 835, 825 |
| island | 733, 764, 762 | waterways | 782, 793, 784 |

## The misses

The yardstick pays for no margin and no control slots, which cost 9%, and it knows no fades. [The model](190-where-harsh-air-loses-time.md#quicker-ways-to-try-a-change) has our rules, true lists and the best gap from the start.

| Course | Now | The model | Yardstick, plus 9% | What is left |
|---|--:|--:|--:|---|
| `wide-sense` | 923 | 879 to 894 | 828 | The first chunks spread about 40 s more slowly than in calm air. A search over 15 constants reached 873 s in the model. |
| `rough` | 977 | 936 | 851 | Three rounds of 6.7 s for each chunk are already 845 s before the pipeline fills, and a sixth of the listeners need a top-up. The target is below the model. |
| `physical` | 1,012 | 968 | 898 | Senders out of range drown the long links across straits. Boats see few slowed turns, so they learn the gap late. |
| `sea` | 1,482 | 1,336 | 1,071 | The model takes 1,280 s even when an oracle settles every clash. We know of no election that reaches the target. |

**One fault was seen and not fixed.** In one run of `sea`, 600 boats missed the first change of parameters, and 414 of them stayed out of step until their lease ended at 90 s.
A young schedule gives only three rounds' notice, as if it had spread by a hop a round, but all the boats had joined within ten seconds. In `rough` and `sea` the round's length also changes about every 35 s, between 6.3 and 7.8 s.
The model of `rough` is nearly level over most of that range, so fewer changes with more notice are the next thing to try.
