# What the redesign costs with 1,000 boats

## The problem

The verdict, the reports, the way that rollbacks travel and shore's log had all been rewritten, and nobody had timed a large fleet since.
An earlier run of 1,000 real daemons on `67f477dd` had also failed the rig's bound on lag, with 27 ms at the 99th percentile for the 10 allowed,
although `e21df73` had passed on another machine. We asked whether the main job had become slower, and whether the daemons had become heavier.

Unless a table says otherwise, the runs used release builds on an otherwise idle 32-core machine, and the programs took turns.

## The main job became 6% slower on a shared channel

    driftnet-lab sim scenarios/kestrel-channel.toml --seed N --threads 4
    driftnet-lab sim scenarios/kestrel-links.toml --seed N --threads 6

The figures are simulated seconds until the last boat holds the 45 MB release. `4bb6a016` has the redesign, and lacks
[the later change to reports](111-reports-beside-a-download.md), which this entry does not measure.

| Channel, seed 10900… | 11 | 12 | 13 | 21 | 22 | 23 | 31 | 32 | 33 | Mean |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `67f477dd` | 833 | 820 | 822 | 834 | 825 | 820 | 824 | 827 | 825 | 826 |
| `4bb6a016` | 893 | 864 | 878 | 854 | 868 | 884 | 870 | 895 | 896 | **878** |

| Links, seed 10900… | 14 | 15 | 24 | 25 | 34 | 35 |
|---|--:|--:|--:|--:|--:|--:|
| `67f477dd` | 344 | 342 | 345 | 347 | 342 | 341 |
| `4bb6a016` | stopped | stopped | 347 | 340 | stopped | stopped |

"Stopped" means that the run reached our limit of 215 s of wall time. Every run that finished had all 1,000 boats holding and running the release, with no violation.

On the channel, the best new run is slower than the worst old one. Control traffic rose from 1.2–1.3% of what was sent to 3.2–3.6%,
which points to the reports. We did not bisect. On links it rose from 3.7% to 4.1–4.2%, and the two finished runs show no loss of time.

### The default rollout

These runs use `kestrel-channel` with its `stage` event replaced by a `rollout`, which stages 3%, 25% and then all.
The old program's runs were made on a busy machine, which does not change simulated time.

| Program | Seed | The last boat holds it | The last boat runs it | Note |
|---|---|--:|--:|---|
| `67f477dd` | 1090016 | 826 | 1,552 | The run ended at 1,902 s. |
| `67f477dd` | 1090026 | 828 | 1,533 | The run ended at 1,870 s. |
| `4bb6a016` | 1090026 | 853 | **1,656** | Shore called the rollout complete at 1,985 s. |
| `4bb6a016` | 1090016 | stopped | | At 1,111 s, all held it and 62 ran it. |
| `4bb6a016` | 1090036 | stopped | | At 1,921 s, all ran it. |

### The simulator's own time

| Seconds for one run | `67f477dd` | `4bb6a016` |
|---|---|---|
| Channel, wall, in the three rounds | 81–83, 108–110, 84–86 | 179–183, 102–105, 137–139 |
| Channel, CPU | 231–283 | 302–366 |
| Links, wall | 192–211 | 204, 205, and four over 215 |
| Links, CPU | 523–575 | 571, 574 |

These times are a poor comparison. The machine was virtual, and its host withheld 1,338 and 623 core seconds in the new program's first and third rounds,
against at most 205 in the others. The new program also had a rollout running beside it, which the old one had not.
In the second round, where the host treated both most alike, the channel took 9% more CPU for about 5% more simulated time.

## The daemons grew heavier before the redesign, and hardly since

We played **a shortened** `scenarios/own/thousand-faults.toml` with `driftnet-lab rig`: a warm-up of 25 s, a limit of 90 s, only the events under
"While the first release spreads" and those before them, a cut of 40 s, and no `[expect]`. So 1,000 daemons fetch 2 MB among kills, pauses and a cut.
Each program ran under its own commit's rig. The first three runs had seed 1090101 and the others 1090102.

CPU, memory and writes are the median boat's, from the rig's report. Wake-ups are the times that a daemon's threads were given a core,
summed from `/proc/PID/task/*/schedstat` after about 100 s, for the median of the 946 daemons that had not been killed.

| Run | Program | CPU, s | Peak memory, MB | Written, MB | Threads | Wake-ups a second | Lag in ms: 99th percentile (worst) | Boats that held the release at 90 s |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 3 | `e21df73` | 0.59 | 20.9 | 12.6 | 16 | 88 | 5.1 (20) | 925 |
| 6 | `e21df73` | 0.57 | 20.8 | 12.6 | 16 | 89 | 6.7 (24) | 910 |
| 1 | `67f477dd` | 0.72 | 22.8 | 18.9 | 24 | 92 | 7.8 (22) | 928 |
| 5 | `67f477dd` | 0.66 | 22.5 | 18.9 | 24 | 92 | 4.7 (20) | 973 |
| 2 | `e21b9540` | 0.70 | 24.5 | 10.6 | 24 | 92 | 7.9 (22) | 952 |
| 4 | `e21b9540` | 0.70 | 24.4 | 10.7 | 24 | 93 | 7.6 (24) | 979 |

All six runs kept the bound of 10 ms, which we left as it is, and none broke a promise.

From `e21df73` to `67f477dd`, a daemon gained about 19% of CPU, eight threads and 4% more wake-ups. In that span the store went from four lanes to eight,
each with a thread, and threads were added that watch the data folder and keep copies of the config and the charter. Those are the likely cause, but we took no profile.
The threads keep a stuck disk from holding up other work, so removing them is neither small nor safe, and we changed nothing.
The redesign, in `e21b9540`, added 2 MB of memory and no CPU that two runs can show, and it writes 44% less.

**The 27 ms remains unexplained.** Two runs of one program differ in lag by more than the programs do. The shortened run kept only about ten cores busy, and
it stops before the whole fleet builds, reverts and fetches a second release. The full twelve minutes were not played again, so the failure stands until they are.

## Wrong guesses

- We expected a run on links to cost about as much as one on the channel. A run on links costs twice as much, and our limit on wall time lost four of those and two rollouts.
- We timed the rollout with `rollout_within`, which the old program does not know. The old program refused the scenario, so we played its rollouts afterwards without that key.
