# 780. The figures of 0.4.0

All of this ran once, on a dev build of a2eaedd5, which is the release's last change of code. Nothing was tuned on these seeds. [Entry 713](713-the-main-job-against-two-old-versions.md) has the silent channel.

## The main job

Each run is 45 MB to the 1,000 boats of `driftnet-lab fleet KIND --seed N`, played by `sim` with that seed. Every boat got the release, and no promise of safety was broken.

| Two radios, with `--set radios.2.kind=channel` | Seed 89001 | 89002 |
|---|--:|--:|
| marina | 438 | 438 |
| outposts | 457 | 450 |
| waterways | 435 | 424 |
| survey | 437 | 439 |
| convoys | 487 | 471 |
| harbours | 471 | 437 |
| patrols | 522 | 458 |
| island | 379 | 418 |
| anchorage | 449 | 468 |
| crowd | 431 | 432 |

The mean is 447 s. We had planned a third seed, and dropped it for time before any of its runs began.

Beside other traffic, a cell has the seconds, the points of loss added in the worst minute, those for the worst boat, the 99th percentile of a hop's wait in milliseconds, and the busiest link's copies.
Bold figures miss a limit. Gates are `every-hop`. "None" means that no boat sent the 100 messages which that figure needs. Each run ended with its delivery, so [a storm of reports](700-a-storm-of-reports.md) after that would not show.

| `even`, 5% | Seed | By default | With gates |
|---|--:|---|---|
| marina | 89201 | 1,642; 2.6; 7.6; 50; 1.77 | 1,018; 1.4; 5.8; 210; 1.38 |
| outposts | 89202 | 1,882; 0.9; 6.4; 23; 1.82 | 1,135; 0.1; 2.8; 199; 1.44 |
| waterways | 89203 | 1,659; 1.8; 8.5; 39; 1.64 | 1,016; 1.2; 9.8; 207; 1.38 |
| survey | 89204 | 1,710; 2.4; 6.7; 47; 1.77 | 1,043; 1.6; 10.0; 223; 1.38 |
| convoys | 89205 | 2,794; 2.3; **12.9**; 45; **2.84** | 1,357; 0.7; 4.0; 181; 1.61 |
| harbours | 89206 | 2,242; 1.9; 7.7; 36; **2.03** | 1,227; 2.0; 5.9; 195; 1.41 |
| patrols | 89207 | 2,123; 1.4; **11.7**; 35; **2.07** | 1,175; 0.6; 8.7; 195; 1.41 |
| island | 89208 | 1,541; 2.1; 6.2; 38; 1.64 | 905; 1.3; 8.4; 225; 1.38 |
| anchorage | 89209 | 1,859; 1.3; 8.8; 31; 1.83 | 1,148; 0.4; 2.9; 200; 1.47 |
| crowd | 89210 | 1,865; 1.5; 5.3; 29; 1.81 | 1,118; 0.9; 3.4; 201; 1.43 |
| Mean seconds | | 1,932 | 1,114 |

| At 10%, with the same seeds | `even` | `even`, with gates | `relayed` | `relayed`, with gates |
|---|---|---|---|---|
| marina | 2,576; 3.1; 8.5; 65; **2.34** | 1,377; 1.6; 7.1; 166; 1.46 | 2,917; 2.5; 5.9; 29; 1.64 | 1,578; 1.6; none; 218; 1.38 |
| survey | 2,434; 2.8; 7.6; 63; **2.13** | 1,343; **2.1**; **12.0**; 190; 1.45 | 3,454; 4.9; 7.0; 27; 1.82 | 1,644; 1.4; none; 211; 1.37 |
| convoys | 4,450; 2.3; 7.1; 58; **3.36** | 2,157; 0.3; 3.4; 123; 1.57 | 3,664; **5.5**; 7.8; 33; 1.89 | 1,850; 1.6; none; 221; 1.46 |
| patrols | 3,451; 1.4; **13.7**; 41; **2.51** | 1,725; 0.6; 8.4; 151; 1.44 | 3,590; 2.8; 7.0; 27; 1.85 | 1,819; 1.7; none; 216; 1.60 |
| Mean seconds | 3,228 | 1,651 | 3,407 | 1,723 |

The spikes of [entry 672](672-the-main-job-with-the-timetable.md#beside-other-traffic) are gone. **But three narrow fleets carry over two copies at only 5%,** where none of that entry's ten did, and these convoys are the slowest that we have seen. That is the fleet and not the last changes: 8ca3d8cd took 2,810 s on it, with 2.50 copies, and 6.3 points at its worst boat.

## The other evidence

| What | Result |
|---|---|
| The swarm, 600 seeds from 10001000000 | 598 passed. The aim was 5,000 with no failure. |
| Seed 10001000119 | It never settles. It has two captured boats, a clone and other traffic, and we did not trace it. |
| Seed 10001000458 | The checker says that a boat switched 67 s before its hold's end. That hold was refused by a shore with no majority, and no audit log has it, so the checker seems to count a refused order. We left it failing. |
| The outside check | [Eight of ten runs](checks.md) kept every promise. |
| The reported cases | 166 of 167 hold, and none shows its fault. One cannot be set up, since it has a shore that no boat has confirmed take a bundle. The same holds with their triggers left out. |
| `.ci/run` | It passed in 23 minutes. |

## Hunting tests that fail by chance

A browser test had failed in CI, because a notice went between two of its steps. To find more such races, we ran the tests of real daemons again and again on eight cores, the short ones most often, while a script stopped
random daemons for 0.2 to 1.5 s. That was on 8ca3d8cd. The last 4,729 runs, which left out the rig and a dozen heavy tests, all passed, and so did 511 runs of the new tests and those on a channel on the final code, with no stalls.

The 900 runs before those had 75 failures, all while the machine's load was over 1,000. Most were timeouts, and we did not trace each. One spell of that load was our own 300 daemons. The other was a real fault of the rig: it searched all of the kernel's
sockets for each call between etcd members, slow searches made the callers dial again, and a rig came to have 900 runnable threads. Callers now share one search.
