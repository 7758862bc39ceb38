# Every run that was reported before release 0.2.0

This was the page of results up to release 0.1.0 (`67f477dd`). It is kept as it stood, so "now" and "the latest" mean that time.
[The present page](../docs/results.md) has the figures that still apply.

Seconds until the **last** of 1,000 boats holds a 45 MB release: 2 Mbps, 20% loss, up to nine hops. The promise is 900. Nothing has run on a real radio.
The first section is from after the bug fixes. The next two have the transfer of `8525ec6`, and the rest are from earlier ones. Unless a section says otherwise, the figures are from the simulator, on seeds that nothing was tuned on, with a model of 60 MB or less.

## After the bug fixes

### What they cost

`83743a9` has the last change to the program. Seconds. Where there are several runs, the median and (the worst).

| | `e21df73` | `83743a9` |
|---|---|---|
| The main job, `kestrel-channel`, seeds 1000301 to 1000303 | 826, 827, 828 | 811, 826, 807 |
| The main job, `kestrel-links`, seed 1000301 | 354 | 347 |
| A rollout to 100 boats in three stages, `channel` | 704 (714) | 705 (765) |
| The same on `links` | 665 (666) | 675 (675) |
| From a sick release's first load to its recall, `channel`; it sickens after 60 s | 102 (104) | 110 (116) |
| The same on `links` | 95 (106) | 111 (117) |
| A rollback reaches the last of 30 boats, under load | 1.3 (1.9) | 0.9 (1.4) |
| The slowest revert of 600 MB | 12.0 (12.0) | 12.0 (12.0) |
| The same on a disk of 30 MB/s | 26.0 (26.1) | 26.0 (26.0) |
| The slowest revert of 20 MB, on real daemons | 0.3 | 0.3 |
| From a real daemon's start until the detector has its model, in shore's range | 0.2 (0.3) | **3.7 (8.3)** |
| The same out of shore's range | 0.2 (0.4) | **20.2 (20.3)** |
| The same alone | 0.2 (0.4) | **20.3 (20.3)** |

The first two rows are from `driftnet-lab sim scenarios/NAME.toml --seed N`. `bench/costs.py` gives the rest, from five seeds of the simulator and one run of real daemons.
Other work kept the machine full, and **both programs' real runs failed the rig's bound on lag,** with 10.3 and 10.9 ms for the 10 allowed.
A start is slower because the boat [first asks for rollbacks that it may have missed](bugs/A1-old-disk.md). Each fix has its own cost in [the journal](bugs).

The next two tables are from `2d141fc`, which lacks only the fixes of V52 and Z38, to shore's disk. The main job's four figures are the same on it.
[The forty fleets](#forty-fleets-on-a-shared-channel) average **899 s, for 883**. The worst took 1,098 s, 21 were within 900 s for 23, and no link carried over 1.58 copies.

| Kind | Seed 13 | 14 | 15 | 16 |
|---|--:|--:|--:|--:|
| marina | 792 | 805 | 837 | 815 |
| outposts | 923 | 940 | 1,098 | 1,042 |
| waterways | 750 | 826 | 857 | 800 |
| survey | 858 | 839 | 851 | 851 |
| convoys | 1,079 | 972 | 970 | 889 |
| harbours | 1,044 | 935 | 904 | 942 |
| patrols | 942 | 937 | 1,006 | 961 |
| island | 801 | 726 | 739 | 751 |
| anchorage | 1,083 | 877 | 1,021 | 847 |
| crowd | 961 | 885 | 913 | 882 |

[The other radios](#other-radios), on one seed each. Those in bold miss their targets, as they did. The differences were not traced.

| | `slow-radio` | `wide-sense` | `rough` | `physical` | `capped` | `swell` | `sea` |
|---|--:|--:|--:|--:|--:|--:|--:|
| `e21df73` | 904 | **921** | **974** | **1,036** | 1,109 | **938** | **1,371** |
| `fa4ac07` | 890 | **915** | **979** | **1,066** | 1,069 | **1,160** | **1,369** |
| `2d141fc` | 889 | **984** | **987** | **1,057** | 1,087 | **949** | **1,500** |

### The checks

    driftnet-lab rig scenarios/own/thousand-faults.toml --seed N     # 12 minutes, 24,000 threads, up to 15 GB of disk
    driftnet-lab swarm --from N --seeds 5000                         # about 120 core minutes
    verify/planted-bugs/run.py                                       # about 140 core minutes
    for n in $(seq 10); do DRIFTNET_SHIFT=$n cargo test --test sim; done

[Fuzzing](../verify/fuzz) has its own command. [The journal](checks.md) has the runs of the recorder and the outside check.

**The last runs.** None was played again to make it pass. The recorder's and the outside check's, on both commits, are in the journal.

| Commit | Run | Result |
|---|---|---|
| `83743a9` | The swarm, 5,000 seeds from 97000000 | **Five were late** (E7), and none broke a promise or a cap. `fa4ac07` is late in all five stories too. 97000655, with a boat that spoils, was still moving when its 93 minutes ended. 34 passed by a stated exception |
| `2d141fc` | The swarm, 5,000 seeds from 96000000 | **Twenty failed.** Sixteen found [V52](bugs/V52-a-delta-is-cleared-as-it-comes-back.md), which is mended. Three were late (E7): 96003166 is on `fa4ac07` too, 96004001 is on only one of ten other seeds, and 96000273 now fetches a delta that shore used to lose. In 96001560 a failing disk and a detector that loaded nothing made a revert late (K2), as on `fa4ac07`. None ran a wrong model |
| `2d141fc` | The planted bugs | 28 of 28 caught |
| `2d141fc` | The fuzz targets `air`, `statements`, `disk`, `control` and `reply`, for ten minutes each | No crash |
| `059e6c3` | `verdicts --seed 3` | [The table](../docs/rollouts.md#error-rates). After the later changes to the verdict, only its 16 rows of restarts and power cuts were played again |

**The runs before those,** all on `fa4ac07`.

| Run | Result |
|---|---|
| `thousand-faults`, 1,000 daemons, seed 21, with a model of 4 MB, on a machine that other work kept full | Passed. The releases took 115 s and 167 s. The last boat, of those that were down or cut off, heard the rollback after 70 s, and the slowest revert took 1.8 s |
| The recorder, four fresh seeds of each radio, and the 23 trials | All kept every promise, but for what no design can avoid |
| The outside check, each of its eight works on each radio | 15 kept every promise. **One failed,** on the `stop` that [V13's fix](bugs/V13-a-pressed-boat-does-not-ask-shore.md) costs |
| The recorder as it was first written, two seeds | **K4 13 times and K2 once,** and [false alarms](checks.md#the-frozen-program) |
| The swarm, 5,000 seeds from 95000000 | **Seven failed:** four were late (E7), one stalled (E16), and two were over their cap (E17, E18). On `175651d` five of those seeds fail too, and the other two stories on other dice. 28 passed by a stated exception. None ran a wrong model |
| The fuzz targets `air`, `statements`, `disk`, `control` and `reply`, for ten minutes each | No crash. `reply` has one slow input |
| The planted bugs | 28 of 28 caught |
| The `sim` suite, ten shifts | **Shifts 2, 7, 9 and 10 failed:** three tests of the cap in a crowd (W8), and one of a recall (Z25). Since their fixes, those four pass under every shift |

**Earlier runs.**

| Commit | Run | Result |
|---|---|---|
| `175651d` | `thousand-faults`, 1,000 daemons, seed 11, with a model of 4 MB | Passed. The releases took 125 s and 159 s. The last boat, of those that were down or cut off, heard the rollback after 71 s, and the slowest revert took 0.6 s |
| `175651d` | The recorder, four fresh seeds of each radio | Seven kept every promise. **One met K1** |
| `175651d` | The outside check, each of its eight works | Seven kept every promise. **One found Z28** |
| `5680302` | Eight runs of the recorder, 16 of the outside check, and the 23 trials | **Z19, Z27 and K1 once each,** and a false alarm. [The journal](checks.md#after-the-last-fix) has these, and the faults that were staged by hand |
| `175651d` | The swarm, 5,000 seeds from 93000000 | **Four failed:** three were late (E7 twice, and E15), and one was over its cap (E13). 33 passed by a stated exception. None ran a wrong model |
| `5680302` | The swarm, about 1,600 seeds from 92000000, stopped for the last fix | **Three failed:** E13 twice, and E14 |
| `175651d` | `verdicts --seed 3` | [The table](../docs/rollouts.md#error-rates) |
| `5680302` | The planted bugs | 28 of 28 caught |
| `5680302` | Every fuzz target but `tensors`, for ten minutes each | No crash. One slow input: `export` waits its 30 s for a shore that has not caught up |
| `92363cf` | The `sim` suite, shifts 1 to 4 of ten | **Shifts 2, 3 and 4 failed,** [six tests in all](bugs/F1-the-dice.md#after-the-other-fixes) |

**Trial runs,** before the last fixes, on a machine that other work kept full:

| Commit | Run | Result |
|---|---|---|
| `795fee7` | `thousand-faults`, 1,000 daemons, seed 1 | **Did not run.** With the other work, the machine ran out of process ids, and only 899 stayed up |
| `795fee7` | The same, seed 2 | **Stopped** 60 s into the first release, as they were about to run out again |
| `795fee7` | The same with 600 of its boats, seed 3 | Passed. The releases took 133 s and 181 s. The slowest revert took 3.8 s, and an island that was cut off heard the rollback 2 s after it returned |
| `795fee7` | The same in the simulator, with 600 and with 1,000, seed 1 | Both passed |
| `795fee7` | The swarm, 400 seeds from 91000000 | All passed, some by the exception for a disk that is stuck in a revert |
| `795fee7`, `322e4e1` | The planted bugs: ten on the first commit, and 18 on the second | 28 of 28 caught |
| `322e4e1` | The `sim` suite, shift 1 | 289 of 289 passed |
| `795fee7` | Every fuzz target but `tensors`, for a minute each | Nothing found |
| `795fee7` | The first of the convoys below, seed 13 | **1,051 s,** for 1,070 |

## Forty fleets, on a shared channel

`driftnet-lab race --for report --skip 12 --seeds 4` repeats this. In brackets is the [yardstick](../CONTRIBUTING.md#is-it-faster): a central scheduler that knows everything for free.
A run's deadline is the larger of 900 s and 1.12 yardsticks. *Italics* missed it but are within 1.2 of a yardstick over 800 s. **Bold** missed that too.

| Kind | Seed 13 | 14 | 15 | 16 |
|---|---|---|---|---|
| marina | 805 (674) | 813 (680) | 802 (708) | 796 (684) |
| outposts | *945* (827) | 910 (830) | 1,137 (1,040) | 904 (840) |
| waterways | 759 (605) | 802 (635) | 800 (658) | 790 (635) |
| survey | 859 (671) | 827 (677) | 863 (684) | 839 (686) |
| convoys | **1,070** (813) | *958* (822) | 958 (870) | *932* (813) |
| harbours | *946* (811) | 883 (767) | 884 (704) | *928* (817) |
| patrols | *960* (834) | *939* (820) | **1,048** (870) | 940 (860) |
| island | 771 (638) | 745 (608) | 763 (605) | 736 (588) |
| anchorage | *980* (840) | *991* (827) | *922* (820) | 831 (629) |
| crowd | 866 (801) | 871 (810) | 847 (807) | 897 (810) |

All forty finished, in 883 s on average and 23 of them within 900 s, and no link carried more than 1.55 copies. Those in bold took 1.32 and 1.205 yardsticks.
The forty before, with the transfer of `8d0d0e3`, were easier: 858 s, 31 within 900, and one in bold. So we ran that older code on this table's convoys, harbours, patrols and anchorages.
Six of those sixteen were bold for two now, and one took 1,747 s. Without that one, both average about 945 s.
`crowd` has 900 boats that must relay onward, and took 1.08 yardsticks, as before. With a crowd of 100 (`--fleets crowd:200`) it then took 1.05.

## Other radios

`driftnet-lab sim scenarios/NAME.toml --seed N`, with seeds 1000301 to 1000303 for the first and 1000301 for the rest. The earlier figures are from `8d0d0e3`, on other seeds.
[journal/66](66-what-the-election-got-wrong.md) and [62](62-positions.md#where-the-time-goes-instead) say where the time goes.

| Scenario | Seconds | Earlier | Target |
|---|---|---|---|
| `kestrel-channel` | 826, 827, 828 | 826 on average of ten, and 841 at worst | 900; we aimed at 790, and 830 at worst |
| `slow-radio-channel`: 802.11b's timing | 904 | 912, 913 | 914 |
| `wide-sense-channel` | **921** | 978, 984 | 912 |
| `rough-channel`: fades, uneven links, drift | **974** | 975, 1,047 | 937 |
| `physical-channel`: far senders drown faint ones | **1,036** | 1,094, 1,113 | 950 |
| `capped-channel`: a cap of 0.8, of which 0.78 was used | 1,109 | 1,141, 1,145 | 1,150 |
| `swell-channel`: fades of 5 s in waterways | **938** | 1,177, 1,182 | 900 |
| `sea-channel`: physical, with wide sense and fades | **1,371** | 1,454, 1,454 | 1,180 |

With 500 ms of latency, fades of 10 s and a sense of 2 all at once, 45 MB took 2,148 s on average over six fresh fleets of 200, and plain pull 2,184. **Pull won on two:** outposts, by 2,224 s to 2,840, and a marina,
by 2,308 to 2,557. [The journal](71-elections-in-fades-and-wide-sense.md#what-is-left) says why. A tenth more of each has not been measured.

With [the floor](../docs/internals/transfer.md#the-floor), `kestrel-channel` takes 819 s and `kestrel-links` 343 s, on one seed each. Ten drawn fleets of 200 average 839 s with it, and 840 s without.

On `links`, `kestrel-links` took 340 s (one seed), and 336 s on another since the change below. 9 MB to 100 boats took 86 to 88 s, both before the transfer was reshaped and after.

[The radio](../docs/radio.md#leaving-air-for-vessel-control) has the times under other caps, and where a cap is exceeded.

## Drawn fleets, on links

With 150 boats and 45 MB, on one seed that nothing was tuned on, before and after [boats that are far behind came first](70-the-fleet-as-a-pipe.md#the-slow-boats-on-links):

| | marina | outposts | waterways | survey | convoys | harbours | patrols | island | anchorage | crowd | Mean |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 431 | 475 | 389 | 405 | 406 | 473 | 315 | 306 | 435 | 416 | 405 |
| After | 430 | 436 | 376 | 388 | 384 | 421 | 316 | 307 | 406 | 414 | 388 |

Seed 3 of the next table was also run again with that change. It averaged 95 s for 98. Outposts and the crowd took 3 s longer, and the anchorage 32 s less. No link carried over 1.34 copies.

The rest of this section is from before that change, and is set against `16f234b`, from before the transfer was reshaped. With 300 boats and 9 MB, no kind is slower beyond noise: both average 96 s.
`driftnet-lab race --radios links --boats 300 --set event.0.delta=9MB --for report --skip 2 --seeds 2` repeats it.

| Kind | Seed 3, now | Then | Seed 4, now | Then |
|---|---|---|---|---|
| marina | 133 | 130 | 97 | 94 |
| outposts | 104 | 108 | 113 | 114 |
| waterways | 80 | 80 | 81 | 82 |
| survey | 76 | 77 | 80 | 79 |
| convoys | 99 | 99 | 81 | 81 |
| harbours | 92 | 93 | 112 | 112 |
| patrols | 84 | 87 | 94 | 90 |
| island | 77 | 76 | 78 | 79 |
| anchorage | 137 | 140 | 105 | 104 |
| crowd | 100 | 100 | 96 | 93 |

Two kinds were also run with 1,000 boats and 45 MB, on one seed. [journal/57](57-what-a-run-costs.md#two-stalls-on-links) has two stalls that this found, of which one is mended.

| Kind | Now | Then |
|---|---|---|
| marina | 320 | **One boat lacked it after 720** |
| crowd: 900 behind one relay | 418 | **Only 30 boats had it after 1,080** |

## Faults

| 240 boats on a channel, three seeds | Seconds |
|---|---|
| No fault | 858, 861, 870 |
| Shore loses power for a minute | 883, 901, 913 |
| 5% of the boats and the five busiest lose power for a minute | 888, 893, 908 |

With the air full and a crowd of 900, a rollback reached the last boat in 1.3 s (one run).

**Captured boats can still stop a release on a channel, by drowning it.** With 12 of 240 captured, each using a whole tenth of the air, 114 of the other 228 lacked 9 MB after 20 minutes. They lay behind two straits, where
an attacker that the sender cannot hear drowns nearly every symbol. On eight seeds, every boat finished that had a path along which under half were drowned. By default one boat that lies can make a release take several times as long: none of 640 [drawn attacks](bugs/D5-one-liar-stops-a-release.md) stopped 4 MB, and the worst took 17 times as long. Nor did any of 500 fresh ones on a later program, by one liar or two among 40 or 200 boats: the worst took 8.2 times as long, and the worst of the 19 kept attacks 3.4. With `signed_talk`, one that lies at five frames a second
slowed 9 MB by over 30% in 1 of 150 [drawn attacks](68-signed-talk-again.md). The best that a search found costs 90% in one small fleet of twenty, and 23% at most in the rest. With 50 of the archipelago's 1,000 captured,
45 MB then took 2,153 s, which is 1.30 times what their noise alone costs (one run). No boat ran a wrong model. See [the threat model](../docs/threat-model.md).

## Reliability

| Check | Result |
|---|---|
| [The outside check](../verify/outside-check): real daemons under load and faults | 8 of 8 runs passed on the latest code. Just before, with signed talk, 19 of 21 did. In [the other two](bugs.md#an-independent-check-of-signed-talk-and-guests) boats caught up late: `capped` 304, which has since passed, and `captured` 474, which is open. Before that, 26 of 28 passed, and two failed by [faults of the check's own](bugs.md#an-independent-check-of-these-fixes). The three seeds of `capped` and `captured` that used to fail [then passed](65-boats-far-behind.md), `capped` with as little as 2 s to spare |
| A revert on a disk of 30 MB/s | 26.6 s at worst, of the 30 allowed |
| [Planted bugs](../verify/planted-bugs) | 19 of 19 caught, and then nine new ones, on earlier code |
| [Linux's wireless stack](../verify/wireless) | A release and a rollback cross three hops on ad hoc, 802.11s and batman-adv |
| The swarm: random fleets with faults and attackers | The 460 seeds in the tests pass. Of 6,500 [wider ones](64-a-wider-swarm.md), on changing code, about one in 750 settled late or broke a cap. [Those now pass](69-spells-and-guests.md#on-fresh-seeds). Of 685 fresh ones with a cap or a backlog, four failed |
| [The verdict](../docs/rollouts.md) | That page has its error rates |

## Real daemons

One run each. The first has the transfer of `8d0d0e3`, and the others are from shortly before it. [journal/37](37-many-machines.md#keeping-time-while-machines-fail) has the commits, and a first run on smaller machines that failed.

| 1,000 daemons, with [`rig --hosts`](../scenarios/rig.md#many-machines) and an MTU of 1,500 | Last boat, s | Simulator |
|---|---|---|
| `fleet anchorage --seed 2000002`, with 612 in a crowd, `channel`, on 10 machines | **901** | 873; 899 to 919 on three other seeds |
| A freshly drawn marina, `channel`, on 10 machines | 798 | 810 |
| `physical-channel`, on 10 machines | **1,172** | 1,081 |
| `own/hosts-fail-channel`: two releases and a rollback, while 20 machines lose power, freeze and are cut off | 418 and 297 | 351 and 200, with no faults |
| `own/hosts-fail`: the same on `links`, on 36 machines | 378 and 202 | 341 and 164, with no faults |

**The first failed the rig's bound on lag,** with a 99th percentile of 14.3 ms for the 10 allowed, and we do not know why. The others kept it, the last two without counting the 0.2 to 0.4% of frames that were for machines that were down or frozen. The rig now counts those too, and these runs have not been repeated.

Timed alternately on a quiet machine, 6 MB to `bay-channel`'s 100 daemons took 131 to 135 s, and 133 to 137 s at `16f234b`: no difference, on a fleet with no crowd.

On [ns-3 with path loss](38-foreign-networks.md#path-loss-again-against-the-physical-radio), five small fleets took from 2% less to 5% more than on the lab's physical radio, and the worst of 18 runs 11% more.

## Real daemons, on earlier code

These were measured before the transfer was [reshaped](54-the-reshaping.md), and have not been repeated. Rows that do not say otherwise are three runs.

| Real daemons | Last boat, s | Against | Repeat it |
|---|---|---|---|
| 1,000 on 33 machines, `channel`, all building 600 MB; one run | 829 | simulator: 813 | [`rig --hosts`](../scenarios/rig.md#many-machines) |
| The same on earlier code, on 33 machines and on 51 smaller ones | 880, **934** | simulator: 840, 849 | |
| 1,000 on 33 machines, `links`; one run | 341 | earlier code: 337, and 346 in the simulator | the same |
| 1,000 on one machine, `channel`; one run (earlier code: **919**) | 851 | simulator: 818 | `driftnet-lab rig scenarios/canary-channel.toml` |
| The same on `links`; one run (earlier code: 377) | **370**, for a target of 360 | simulator: 336 | `driftnet-lab rig scenarios/canary-links.toml` |
| 30 on ns-3's 802.11b, five hops; earlier code | 850 to 864 | simulator: 851 to 867 | `bench/foreign.py --megabytes 45` |
| 30 on the kernel's shaping, `links`; earlier code | 295 to 299 | simulator: 321 to 323 | the same |
| 9 MB to 100, `channel`, on a quiet machine | 190 to 193 | baseline: 325 to 349 | `driftnet-lab rig scenarios/bay-channel.toml` |
| The same on `links`; one run failed the rig's bound on lag | 84 to 86 | baseline: 98 to 99 | `driftnet-lab rig scenarios/bay-links.toml` |
| 9 MB to 30, five hops | 66 to 68 | libtorrent, tuned: 89 to 93 | `bench/race.py` |
| 9 MB, one hop | `links` 49 to 50, `channel` 54 to 56 | uftp: 48 | the same |
