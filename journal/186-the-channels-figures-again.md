# The channel's figures after the quiet start

These are seconds in `sim`, with 1,000 boats, on seeds that nothing was tuned on (`race --for report --skip 1200 --seeds 4`). "Before" is `6c45c0b3`.
"After" has the changes of entries [183](183-a-quiet-start.md) and [184](184-slips-and-reboots.md), with the three rules that were then deleted, and that day's changes to reports and to the cap. It lacks the later changes to plans for harsh air.

| Before; after (yardstick) | Seed 1001201 | 1001202 | 1001203 | 1001204 |
|---|---|---|---|---|
| outposts | 931; 874 (827) | 878; 883 (824) | 879; 860 (837) | 866; 865 (820) |
| convoys | 915; 907 (844) | 940; **951** (843) | 950; 895 (824) | 927; 890 (836) |
| harbours | 837; 825 (668) | 871; 869 (833) | 802; 753 (655) | 842; 844 (824) |
| patrols | 927; **950** (847) | 882; 881 (801) | 890; 907 (857) | 907; **902** (817) |
| anchorage | 906; 885 (824) | 870; 853 (837) | 865; 884 (830) | 845; 852 (797) |
| crowd | 887; 832 (804) | 853; 832 (804) | 863; 843 (810) | 865; 849 (807) |
| marina | 756; 756 (680) | 752; 752 (678) | 747; 757 (678) | 785; 796 (701) |
| waterways | 839; 761 (614) | 884; 770 (640) | 808; 807 (648) | 826; 797 (617) |
| survey | 821; 775 (676) | 846; 805 (680) | 793; 780 (673) | 795; 770 (684) |
| island | 722; 712 (611) | 820; 810 (614) | 774; 728 (630) | 764; 843 (623) |
| The archipelago | 815; 806 | 811; 815 | 817; 808 | |

The mean of the forty fell from 848 s to 833 s, and 35 keep the promise of 900 s, where 32 did. Ten runs got slower. The island that lost 79 s began with a phase that it does not need, in a replay on a slightly earlier build, and without one after the deletions. The busiest link carried 1.58 copies, for 1.53.

| Target | Now | State |
|---|--:|---|
| A mean of 820 s | 833 | Missed. The model takes 823 s on other fleets of these shapes, and 815 s with no beacon lost. |
| Each within 900 s or 1.1 yardsticks | Three are over, in bold, where five were | Missed |
| The archipelago in 780 s | 810, for 814 | Missed, with no clear gain. The model takes 800 s. |
| Reboots cost 1.2 times | 1.37, for 1.54 | Missed |
| 30 and 60 hops in 880 and 980 s | 758; 933 | Met |
| 20 Mbps in 125 s | 124 and 126 | On the line, as before |
| 100 Mbps in 55 s | 64 and 68 | Missed, and perhaps worse than the 63 to 64 s of other seeds. We changed nothing for it, and [its roofline](123-timers-for-a-fast-radio.md) is 62 s. |

[Entry 185](185-what-did-not-shorten-a-round.md) has the attempts that failed.

## The duty cycle stays

[Its test had stopped showing a gain](114-searching-for-better-bids.md#what-it-changed-elsewhere). The model has no duty cycle, and in it a link carried over two copies on 14 of 120 fleets of 40 boats, and on 5 of 120 fleets of 100. We played four of the small ones in `sim`.

| `fleet KIND --boats 40` | Copies, off and on | Seconds, off and on |
|---|---|---|
| harbours, seed 8 | 3.37; 1.85 | 1,237; 1,148 |
| waterways, seed 6 | 3.20; 1.79 | 1,200; 1,177 |
| outposts, seed 11 | 2.86; 1.74 | 1,168; 1,117 |
| marina, seed 12 | 2.65; 1.74 | 1,109; 1,102 |

The waterways are now its test.

## Still open: a sender whose only listener is jammed

The story `delta-as-large-as-its-model` allows a link 1.8 copies. Four of 24 seeds exceeded that at `6c45c0b3`, and two or three do now. After a slip, the relay two hops out runs out of phase, and shore outbids it.
The relay rightly stays, since it serves more than it spoils. Shore heeds only stronger claims, so it sends to a listener that is jammed, until the duty cycle stops it. No time is lost, and no link passed two copies.
A sender could drop such a turn as the election closes. [A wider form of that rule](39-followings.md#what-the-speed-cost-and-thrift) once cost 4%, so it needs a race first.

The story's own seed later failed, with 1.84 copies. The duty cycle allowed 2.75 repeats for its eleven chunks, but held a boat back only once it had already passed that, so shore made three. One repeat is now kept in hand for the coming round, and the limit holds as soon as it is reached. The first of those changes did nothing alone, because the least allowance is two.
Together they took the seeds over 1.8 from 14 of 120 to one, and the worst from 1.94 to 1.80, in the same mean time of 66 s. For 45 MB it takes one repeat from about forty, which we did not time. Lowering the least allowance from two to one changed nothing. The jam itself remains.
