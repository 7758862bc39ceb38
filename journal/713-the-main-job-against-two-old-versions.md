# The main job against 0.3.0 and the first whole version

The new program is a2eaedd5. Each pair of release builds took turns on an otherwise idle machine of 32 cores. A turn plays the main job in `sim` on a silent channel, on one fleet of 1,000 boats of each kind.
Each fleet is `driftnet-lab fleet KIND --seed N`, played with that seed, and nothing was tuned on those. Figures are simulated seconds to the last boat.

## Against 0.3.0

Each cell has seeds 89001 to 89004. Bold figures miss the promise. In every run all boats got the release, no promise of safety was broken, and no link carried over two copies.

| Fleet | 70d2d7fd | Now |
|---|---|---|
| marina | 747, 761, 748, 755 | 735, 771, 780, 755 |
| outposts | 870, 871, 851, 862 | 857, 849, 838, 870 |
| waterways | 828, 755, 803, 767 | 805, 829, 839, 834 |
| survey | 752, 775, 824, 776 | 810, 800, 769, 767 |
| convoys | 893, 872, **944**, 876 | 829, 853, 866, 848 |
| harbours | 853, 858, 856, 899 | **935**, 889, 844, 846 |
| patrols | **946**, 839, 892, **902** | 886, 862, 882, 875 |
| island | 713, 767, 769, 722 | 705, 762, 705, 692 |
| anchorage | 894, 854, 834, **901** | 879, 874, 839, 832 |
| crowd | 831, 854, 851, 832 | 826, 832, 888, 830 |
| The mean of each turn | 833, 821, 837, 829 | 827, 832, 825, 815 |
| The mean of all | 830 | 825 |

**The means cannot be told apart.** One fleet misses 900 s, for four before. That one, harbours 89001, is 82 s slower than it was, for a yardstick of 840 s. The search solves its map, but we did not trace the run.
The waterways are 39 s slower on average, where [three earlier seeds](672-the-main-job-with-the-timetable.md) showed no difference.

The simulator itself has grown slower. A turn took 2,570 to 4,260 core-seconds, for 2,340 to 3,310, and the median rose by 30%. We did not find out why.

## Against the first whole version

61eb8dfc cannot draw fleets, so the new lab drew them for both, and each version played the same files in its own simulator. Each cell has seeds 89101 to 89103. A star marks a link that carried over two copies.

| Fleet | 61eb8dfc | Now | Yardstick |
|---|---|---|---|
| marina | 1,857\*, 2,096\*, 1,824\* | 743, 737, 781 | 681, 674, 681 |
| outposts | 1,676, 1,859\*, 2,024\* | 851, 839, 855 | 834, 821, 830 |
| waterways | 2,064, 2,379\*, 1,904\* | 817, 850, 822 | 657, 622, 668 |
| survey | 2,076\*, 2,149\*, 2,064\* | 825, 789, 783 | 667, 668, 670 |
| convoys | 1,505, 1,332\*, 1,534\* | 845, 871, 881 | 824, 843, 847 |
| harbours | 1,804, 1,635\*, 1,710\* | 861, 861, 833 | 682, 678, 820 |
| patrols | 1,648\*, 1,728\*, 1,653\* | **1,134**, 854, 856 | 1,046, 799, 849 |
| island | 1,703, 1,769\*, 1,698\* | 780, 731, 704 | 632, 606, 607 |
| anchorage | 1,515, 1,753, 1,594 | 831, 844, 841 | 837, 857, 844 |
| crowd | 1,814\*, 2,689\*, unfinished after 4,500 | 848, 834, 846 | 804, 804, 807 |
| Mean | 1,830, of the 29 that finished | 832 | 755 |
| Most copies on a link | 2.73 | 1.53 | |

The main job is 2.2 times as quick as it first was.

## The targets

| Target | Result |
|---|---|
| No fresh fleet in 100 takes over 900 s if its yardstick is under 820 s | None did, but these are only 70. The two that took over 900 s have yardsticks of 840 and 1,046 s. The search finds no cycle for the second, patrols 89101. |
| No fleet takes over 1.15 yardsticks | **Missed** by 11 of the 30 that have a yardstick here, and the worst took 1.37. All are waterways, surveys, islands, or harbours whose yardstick is under 700 s, and all are under 900 s. [Entry 711](711-the-fleets-that-got-no-timetable.md#what-stands-in-the-way) says what stands in the way. |
