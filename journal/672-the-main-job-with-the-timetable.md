# The main job with the timetable, on two radios, and beside other traffic

Every run here is of 1,000 boats and 45 MB in `sim`, from a release build, on seeds that nothing was tuned on. Each fleet is `driftnet-lab fleet KIND --seed N`, played once with that seed.
The new program is caa30d3b. A few fixes to orders and to rival schedules came after it, and were not timed. Every boat got the release, and no safety promise was broken.

## A silent channel

Each cell has the seconds for seeds 79001, 79002 and 79003. Bold figures miss the promise. Two radios are `--set radios.2.kind=channel`.

| Fleet | 70d2d7fd | Now | Now, on two radios |
|---|---|---|---|
| marina | 767, 758, 755 | 770, 750, 754 | 428, 426, 427 |
| outposts | 867, 872, 861 | 855, 859, 855 | 450, 467, 447 |
| waterways | 725, 881, 798 | 757, 843, 794 | 402, 456, 457 |
| survey | 830, 767, 788 | 767, 782, 800 | 431, 455, 439 |
| convoys | 834, **921**, 883 | 837, 845, 860 | 446, 476, 461 |
| harbours | 876, 848, 893 | 869, 734, **945** | 457, 394, 461 |
| patrols | 898, **942**, 883 | 840, **933**, 854 | 469, 499, 502 |
| island | 788, 743, 679 | 781, 737, 711 | 424, 378, 432 |
| anchorage | 840, **944**, 849 | 836, 851, 830 | 440, 490, 449 |
| crowd | 859, 850, 832 | 832, 831, 830 | 448, 440, 431 |
| Mean | 834 | 818 | 446 |
| Most copies on a link | 1.52 | 1.48 | 1.66 |

The gain is in the six narrow kinds, which went from 875 s to 850 s. The four wide ones took 773 s and 771 s. Seven fleets were slower than before, and **the harbours of 79003 went from 893 s to 945 s**.
We did not trace the two misses, or work out their yardsticks. These seeds drew none of [the outposts that have no cycle](670-a-timetable-from-shore.md#what-is-left), which take about 1,100 s or more.

On three radios, the marina, survey, convoys and patrols below took 318, 331, 312 and 364 s, with at most 1.85 copies.

## Beside other traffic

A cell has the seconds, the points of loss added in the worst minute, those for the worst boat, the 99th percentile of a hop's wait in milliseconds, and the busiest link's copies.
Bold figures miss a limit on loss or on copies. Gates are `every-hop`. We did not play 70d2d7fd on these seeds.

| `even`, 5% | Seed | By default | With gates |
|---|--:|---|---|
| marina | 79101 | 1,702; 2.6; 6.2; 47; 1.80 | 1,046; 1.5; 6.7; 215; 1.42 |
| outposts | 79102 | 1,876; 0.8; 5.2; 24; 1.68 | 1,262; 0.1; 6.3; 199; 1.50 |
| waterways | 79103 | 1,884; 1.9; 8.3; 39; 1.86 | 1,099; **2.1**; 7.7; 208; 1.45 |
| survey | 79104 | 1,663; 2.7; 9.9; 54; 1.63 | 1,071; **3.3; 11.4**; 245; 1.45 |
| convoys | 79105 | 2,023; 2.2; 8.8; 41; 1.93 | 1,181; 1.0; 5.3; 203; 1.48 |
| harbours | 79106 | 1,948; 1.5; 8.7; 34; 1.81 | 1,210; 0.9; 4.4; 194; 1.41 |
| patrols | 79107 | 2,321; 1.7; 8.4; 36; 1.94 | 1,219; 0.6; 7.9; 196; 1.41 |
| island | 79108 | 1,720; 2.0; 6.5; 37; 1.73 | 940; 0.9; 4.8; 207; 1.38 |
| anchorage | 79109 | 1,804; 0.7; 5.9; 19; 1.79 | 1,102; 0.2; 1.4; 205; 1.44 |
| crowd | 79110 | 1,869; 1.3; 5.0; 30; 1.75 | 1,342; 0.7; 2.8; 203; 1.74 |
| Mean seconds | | 1,881 | 1,147 |

| At 10% | `even` | `even`, with gates | `relayed` | `relayed`, with gates |
|---|---|---|---|---|
| marina | 2,614; 3.1; 9.2; 68; **2.35** | 1,405; 1.5; 6.6; 163; 1.40 | 3,035; 4.0; 7.3; 33; 1.68 | 1,585; 1.6; none; 215; 1.38 |
| survey | 2,841; **18.8; 15.2**; 106; **2.07** | 1,479; **3.8; 11.7**; 186; 1.43 | 3,609; **10.8; 12.9**; 47; 1.67 | 1,408; 2.5; none; 219; 1.39 |
| convoys | 2,907; 2.0; 7.8; 50; **2.23** | 1,754; 1.3; 6.0; 169; 1.74 | 3,604; **12.8**; 8.3; 42; 1.79 | 1,886; 2.8; none; 224; 1.45 |
| patrols | 4,093; 2.8; **13.8**; 57; **2.87** | 1,654; 0.7; 7.2; 155; 1.55 | 3,989; **5.9**; 9.6; 35; 1.90 | 1,933; 2.4; none; 217; 1.48 |
| Mean seconds | 3,114 | 1,573 | 3,559 | 1,703 |

"None" means that no boat sent the 100 messages which that figure needs.

**At 10% with no gates, half of the runs added over five points in some minute, and all four beside `even` traffic carried over two copies.** The archipelago had shown neither such a loss nor 2.87 copies. Nobody has traced which minute it was.
