# What the channel's changes came to

These figures compare `f5e42a60` with `dc5b212e`, in `sim` with 1,000 boats, on seeds that nothing was tuned on. The second has the changes of entries 112 to 115,
and also the budget for reports and the changes to the lease and the floor. We did not separate their parts at this size.

## Drawn fleets

| Seconds, before and after | Seed 1000901 | 1000902 | 1000903 |
|---|---|---|---|
| outposts | 960; 905 | 887; 875 | 883; 923 |
| convoys | 920; 891 | 1,306; 923 | 914; 886 |
| harbours | 817; 828 | 926; 801 | 969; 883 |
| patrols | 934; 929 | 889; 877 | 960; 893 |
| anchorage | 927; 853 | 1,005; 880 | 890; 865 |
| crowd | 892; 843 | 1,158; 851 | 1,118; 842 |
| marina | 805; 734 | 817; 799 | 803; 798 |
| waterways | 811; 857 | 802; 783 | 1,011; 886 |
| survey | 882; 799 | 868; 794 | 822; 801 |
| island | 750; 723 | 819; 796 | 822; 807 |
| The archipelago, with the same 60 MB model and stage | 826; 803 | 825; 805 | |

The mean of the 30 drawn fleets fell from 912 s to 844 s, and the median gain is 28 s. Now 26 keep the promise of 900 s, where 17 did. Three runs got slower, by up to 46 s.
No run broke a safety promise. The busiest link carried 1.55 copies, where it had carried 1.45.

## Harsh air

The earlier figures are one run each of 0.1.0, with the first seed.

| Scenario | Earlier | Seed 1000301 | 1000302 | Target | The model of beacons | Yardstick |
|---|--:|--:|--:|--:|--:|--:|
| `wide-sense` | 984 | 925 | 931 | 880 | 887 | 760 |
| `swell` | 949 | 1,107 | 919 | 880 | 969, on other waterways | 684 |
| `rough` | 987 | 1,022 | 986 | 920 | 963 | 781 |
| `physical` | 1,057 | 1,113 | 1,038 | 980 | 948 | 824 |
| `sea` | 1,500 | 1,494 | 1,755 | 1,200 | | 983 |

Only `wide-sense` gained. `swell` and `sea` each had one run that was much slower than before, and two seeds cannot say whether that is chance. We traced neither.
The model had promised gains on all of the first four.

## Every target was missed

| Miss | Roofline | What failed, and what is left to try |
|---|---|---|
| The mean is 844 s, for 820 s | With these rules and true lists, the model takes 815 to 822 s. Eight hops with a lone relay need about 840 s. | [Learnt plans](114-searching-for-better-bids.md), and [shorter slots and less margin](116-header-slots-and-margin.md), gained nothing. A quiet start is worth about 10 s, and delegates still take 30 rounds to settle in a new fleet. |
| Three fleets are over both 900 s and 1.1 yardsticks | They took 1.12, 1.13 and 1.15 yardsticks. The margin and the control slots alone cost 1.09. | The same. |
| The archipelago takes 804 s, for 780 s | The model takes 802 s, and the yardstick 711 s. | No constant that we searched went below about 795 s. Letting any boat send is worth two rounds in the faultless model. |
| `wide-sense` | See above. | In one trace, most clashes came in the first twelve rounds, before the boats had learnt how far a radio defers. They could learn that while idle. |
| `rough` and `swell` | See above. | The last boat finishes 80 to 100 s after the median in `rough`. Other margins and longer top-ups failed in the model. |
| `physical` and `sea` | See above. | The model is best when senders keep 1.15 ranges apart, and takes 990 s at 1.4 and 1,112 s at 1.7. We suspect that boats learn too wide a gap, and did not check. |

## The phase can still be set wrongly

The waterways of seed 1000901 have no boat whose loss would cut off another, yet their schedule began with a phase. That is the run that got 46 s slower. We did not find whether the cause is news
left over from the fleet's start, two minutes earlier, or a lasting gap in the lists. The waterways of seed 1000903 began with no phase, and we looked at no others.
