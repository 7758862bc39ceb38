# The channel's final figures

**The problem.** The figures in entries [186](186-the-channels-figures-again.md) and [195](195-the-figures-on-harsh-air.md) came from several builds, and those for caps from before 0.1.0. No search for attacks had run since the first alarm was shortened.

So we played every course in `sim` on 59175bbd, on seeds that nothing was tuned on. Every run is here. Times are seconds until the last boat holds the release, and "copies" is the most that any link carried in that row's runs.
Outside the searches for attacks, which report only times, every boat got the release, no safety promise was broken, and no link carried more than 1.61 copies.

## Forty drawn fleets

`driftnet-lab race --for report --skip 4000 --seeds 4` plays these. Each yardstick is in brackets, and every run exited with 0.

| Shape | Seed 1004001 | 1004002 | 1004003 | 1004004 | Copies |
|---|--:|--:|--:|--:|--:|
| anchorage | 839 (854) | 833 (844) | 828 (804) | 841 (850) | 1.55 |
| convoys | **937** (843) | 889 (829) | 844 (819) | 879 (836) | 1.61 |
| crowd | 856 (811) | 855 (814) | 844 (810) | 850 (807) | 1.41 |
| harbours | 869 (778) | 920 (844) | 748 (674) | 857 (724) | 1.48 |
| island | 741 (644) | 768 (609) | 712 (621) | 752 (600) | 1.48 |
| marina | 775 (677) | 771 (688) | 763 (682) | 752 (698) | 1.39 |
| outposts | 863 (807) | 849 (817) | 858 (821) | 863 (837) | 1.41 |
| patrols | **905** (803) | 931 (851) | 886 (807) | 895 (827) | 1.48 |
| survey | 795 (686) | 757 (655) | 790 (661) | 794 (695) | 1.42 |
| waterways | 780 (639) | 843 (648) | 851 (641) | 859 (630) | 1.52 |

The mean is **831 s**, against a target of 820, and 36 keep the promise of 900 s. The two in bold are over both 900 s and 1.1 yardsticks, where the target is none. The last forty took 833 s, so nothing has changed that we can measure.

## The other courses

The first eight rows are `driftnet-lab sim scenarios/NAME-channel.toml --seed N --set fleet.model=60MB --set event.1.percent=3`, where the archipelago's name is `kestrel`. `reboots` is played as it stands.
The rest are `kestrel` with `--set fleet.model=46MB`, and either `--set fleet.positions=coast-HOPS.csv` or `--set radio.rate=RATE`.

| Course | Seed 4000001 | 4000002 | 4000003 | Mean | Copies | Target |
|---|--:|--:|--:|--:|--:|---|
| The archipelago | 806 | 832 | 807 | 815 | 1.39 | 780, missed |
| `wide-sense` | 913† | 926† | 913† | 917 | 1.42 | 880, missed |
| `swell` | 829 | 836 | 869 | 845 | 1.15 | 880, met |
| `rough` | 1,007† | 946† | 959† | 970 | 1.49 | 920, missed |
| `physical` | 1,022† | 993† | 1,008† | 1,008 | 1.42 | 980, missed |
| `sea` | 1,494† | 1,559† | 1,411† | 1,488 | 1.57 | 1,200, missed |
| `slow-radio` | 884 | 870 | 882 | 879 | 1.41 | None |
| `capped` | 1,168† | 1,088 | 1,158† | 1,138 | 1.54 | None |
| 9 hops, calm | 639 | 646 | 652 | 646 | 1.38 | None |
| `reboots` | 873 | 844 | 880 | 866 | 1.47 | 1.2 times calm, missed with 1.34 |
| 30 hops | 770 | 739 | 737 | 749 | 1.41 | 880, met |
| 60 hops | 946† | 934† | 954† | 945 | 1.42 | 980, met |
| 20 Mbps | 125 | 122 | 126 | 124 | 1.44 | 125, just met |
| 100 Mbps | 66 | 62 | 64 | 64 | 1.56 | 55, missed |

A run marked † exited with 1, because it missed its scenario file's own deadline. For 60 hops that is the archipelago's 900 s. **`capped` missed its 1,150 s on two seeds,** probably since [the cap's wider margin](198-one-margin-for-every-cap.md). It kept its cap of 0.8, with 75.0% of the air at most.
All runs of the archipelago, `wide-sense`, `rough` and `slow-radio` also exited with 1 because those files expect every boat to run the release, and we staged only 3%. Every other run exited with 0.

## Under a cap

On a channel this is 45 MB to 240 boats: `scenarios/own/isles-channel.toml` with `fleet.model=46MB`, `event.0.delta=45MB` and `limit=180m`. On links it is 3 MB to 30 boats: `scenarios/own/cove-links.toml` with `event.0.delta=3MB`.
Each also sets `radio.share`. Every run kept its cap, and exited with 0.

| Radio and cap | Seed 4000001 | 4000002 | 4000003 | Mean | Copies | The busiest radio's air |
|---|--:|--:|--:|--:|--:|--:|
| Channel, 1.0 | 857 | 861 | 870 | 863 | 1.39 | 99.0% |
| Channel, 0.8 | 1,162 | 1,199 | 1,195 | 1,185 | 1.40 | 74.1% |
| Channel, 0.5 | 1,968 | 1,954 | 1,960 | 1,960 | 1.39 | 45.1% |
| Channel, 0.3 | 3,546 | 3,555 | 3,546 | 3,549 | 1.39 | 26.3% |
| Channel, 0.2 | 5,971 | 6,177 | 5,954 | 6,034 | 1.39 | 16.7% |
| Links, 1.0 | 28 | 28 | 28 | 28 | 0.76 | 99.1% |
| Links, 0.8 | 63 | 56 | 55 | 58 | 1.33 | 56.6% |
| Links, 0.5 | 85 | 87 | 89 | 87 | 1.27 | 36.2% |
| Links, 0.3 | 134 | 133 | 135 | 134 | 1.25 | 22.3% |
| Links, 0.2 | 197 | 200 | 219 | 205 | 1.32 | 15.1% |

## One captured boat

These are `driftnet-lab attack --places 10 --delta 4MB --stop-at 20`, with `--winners 4` where it climbed and `--no-climb` elsewhere. The figures are how many times as long a release took as in peace.

| `--seed` | `--boats` | `--tries` | The worst three |
|---|--:|---|--:|
| 4000001 | 200 | 40 | 1.74; 1.67; 1.49 |
| 4000002 | 60 | 150 | 2.41; 2.04; 1.94 |
| 4000003 | 40 | 150 | 1.96; 1.77; 1.70 |
| 4000004 | 200 | 40 | 1.79; 1.76; 1.72 |
| 4000005 | 200 | 40 | 2.03; 1.65; 1.60 |
| 4000006 | 60 | 100, then climbing | 2.95; 1.85; 1.83 |
| 4000007 | 200 | 60, then climbing | 2.08; 1.88; 1.63 |
| 315, which is not fresh | 200 | 40 | 2.22; 2.04; 1.59 |

The worst is **2.95**, against a target of 2. It came from climbing, in a crowd, by a boat that gave a false frame time and latency under invented names. We did not trace it. No attack stopped a release.
Seed 315 had given 2.90 before, so we see no harm from the shorter first alarm. The searches are small, and a longer one would probably find worse. Each exited with 1, as `attack` does for any factor over 1.3.

## The misses

The yardstick is one good central scheduler, and pays for no margin or control slots, which cost 9%. The model plays our own rules with fewer accidents. The rooflines other than the first are from the linked entries, and were not worked out again.

| Course | Now | Target | Roofline | What was tried and did not close the gap |
|---|--:|--:|---|---|
| Forty fleets | 831 | 820 | Their yardsticks average 750 s, or 817 with the 9%. The model takes 823 s, and 815 with no beacon lost. | [A search for better bids](114-searching-for-better-bids.md), [the header, slots and margin](116-header-slots-and-margin.md), and [running over, standing claims and a code across chunks](185-what-did-not-shorten-a-round.md) |
| The two slow fleets | 1.11 and 1.13 yardsticks | 1.1 | 1.09 | [The phase](115-the-phase.md) helped lone relays. [A plan from shore](185-what-did-not-shorten-a-round.md#what-is-left) was never tried. |
| The archipelago | 815 | 780 | Three copies take 735 s, or 801 with the 9%. The model takes 800 s. | [Every second is accounted for](182-every-second-of-a-run.md), and [no design shortened a round](185-what-did-not-shorten-a-round.md). |
| `wide-sense` | 917 | 880 | The yardstick with the 9% is 828 s, and the model takes 879 to 894. | [A search over 15 constants](195-the-figures-on-harsh-air.md#the-misses) reached 873 s in the model. |
| `rough` | 970 | 920 | 851 s, and 936 in the model | [Plans in parts](193-plans-in-parts.md), and the trials of [entry 190](190-where-harsh-air-loses-time.md) |
| `physical` | 1,008 | 980 | 898 s, and 968 in the model | [Learning the gap between senders](194-senders-on-real-air.md) |
| `sea` | 1,488 | 1,200 | 1,071 s with no fades, and 1,336 in the model | [Even an oracle for every clash](195-the-figures-on-harsh-air.md#the-misses) leaves the model at 1,280 s. |
| Reboots | 1.34 | 1.2 | 1.10 in the model, whose boats never come back in mid-round | [No claim in a first election](184-slips-and-reboots.md#reboots), and [the median lag and a code across chunks](185-what-did-not-shorten-a-round.md) |
| 100 Mbps | 64 | 55 | 62 s, unless rounds overlap | [Longer slots and larger chunks](123-timers-for-a-fast-radio.md) |
| One captured boat | 2.95 | 2 | [About 1.9](124-a-fleet-that-turns-wary.md) for an alarm that waits for harm | [Five ways to be quicker after the alarm](199-where-a-captured-boat-costs-time.md) gained 3% at most. `signed_talk` removes the cause, and costs every release 5%. |

The forty fleets, the archipelago and 100 Mbps are within 4% of what rounds allow. The harsh airs, the reboots and the attacks still have headroom.
