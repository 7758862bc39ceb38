# Where harsh air loses its time

## The problem

Four of the five harsh courses [seemed slower than in 0.1.0](117-the-channels-figures.md#harsh-air), and no run had been traced. We traced each at 1,000 boats on `6c45c0b3`, with seed 1.
A temporary note gave each boat's position, the symbols that it heard and what it believed, once a round. We compared that with the true geometry.

| Seconds, except where a row says otherwise | Calm | `wide-sense` | `swell` | `rough` | `physical` | `sea` |
|---|--:|--:|--:|--:|--:|--:|
| The yardstick, which knows no fades | 711 | 760 | 684 | 781 | 824 | 983 |
| The median boat | 763 | 863 | 919 | 995 | 1,006 | 1,350 |
| The last boat | 823 | 923 | 1,085 | 1,055 | 1,052 | 1,407 |
| When the fleet turned wary | Never | Never | 132 | 110 | Never | 109 |
| The rounds had a phase | No | No | No | Yes | No | Yes |
| The median and last boats, with neither | | | 819; 919 | 901; 999 | | 1,358; 1,406 |
| Turns that another sender slowed, with neither | | 4% | 1% | 0% | 5% | 19% |
| Listeners that got only part of a chunk | | 1% | 25% | 16% | 2% | 13% |
| Listeners that got almost none | | 2% | 15% | 3% | 16% | 16% |

The last two rows count the listeners that lacked the chunk and had one winner in range, by their weight.

## The causes, largest first

| Cause | Course | Entry |
|---|---|---|
| An honest fleet turned wary for the whole release | `swell`, `rough` | [191](191-false-alarms.md) |
| Pleas recruited so many delegates that the elections collapsed | The slow runs of `swell` | [192](192-pleas-recruited-a-crowd.md) |
| Each top-up took air of its own | `swell`, `rough` | [193](193-plans-in-parts.md) |
| Senders kept too close, and honest relays lost their say | `physical`, `sea` | [194](194-senders-on-real-air.md) |

## Wrong guesses

- **Boats learn too wide a gap.** They learnt 1.16 ranges in `physical` and 1.52 in `sea`, and both are too narrow. The model that preferred 1.15 did not add up the power of several senders.
- **The last boats of `rough` are scattered stragglers.** In the run that we plotted they were one whole island, behind one strait. A code across chunks would not have helped them.
- **Drift makes the neighbours stale.** Only about 3% of the delegates in `rough` had a wrong count of hops.

## Quicker ways to try a change

A run costs four to seven minutes of a core, so we tried three short cuts.

| Short cut | Cost | Verdict |
|---|---|---|
| [The model of beacons](114-searching-for-better-bids.md), with [summed carrier sense and senders that stop when slowed](190-harsh-model.patch) | 1.5 s | It came within about 5% of `sim` on all five courses, and we used it for most of the search. It has no guard, floor or duty cycle, and those made every slow run that we traced. |
| The archipelago with 20 boats on each island and all of its straits; a quarter of the waterways | 45 s | They show the same losses, but one thin link decides the last boat. The thinned waterways gave the wrong answer on plans in parts. |
| Delivering one symbol in eight, and counting it eight times | Three quarters of a run | It saved too little, and it is wrong in `swell`, whose rounds have only 14 frames to spare. |

The runs of 249 and 309 boats in entries 191 to 194 used that last short cut, as did the 868 s in entry 193 and the percentages for `wide-sense` above. [The final figures](195-the-figures-on-harsh-air.md) used none.
