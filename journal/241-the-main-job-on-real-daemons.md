# The main job on real daemons

The transfer was tuned in the simulator. We asked whether real daemons show the same gains over the baseline (`61eb8df`) and the last release (`67f477dd`),
and whether the program does the job when it is installed as a user would install it. Every measured run is listed.

`343d066b`, `5e805c5b` and `59175bbd` are three commits of 0.2.0 from after its protocol was frozen. All seeds were fresh.

## Method

The programs took turns, each under its own commit's rig, with the boats' data in memory, so no disk was measured. The warm-up was 30 s.
A shell loop made these runs. `bench/daemons.py` gives the rig the same settings, apart from the loop's shorter `limit`, and has been tried only at a small size:

    bench/daemons.py --seeds 2410101 2410102 2410103
    bench/daemons.py --baseline OLD/target/release/driftnet-lab --seeds 2410401 2410402 2410403
    bench/daemons.py --scenario scenarios/bay-channel.toml --set fleet.model=10MB

Lag is the 99th percentile of how late the rig delivered frames, and 10 ms is allowed. CPU and peak memory are the median boat's. No run broke a promise.

## Links, at full size

`canary-links` sends 45 MB to 1,000 daemons. We cut its model from 600 MB to 46 MB. These are release builds on an otherwise idle machine with 32 cores.

| Seeds | Program | Last boat, s | Lag, ms | CPU, s | Memory (worst boat), MB | Cores busy |
|---|---|---|---|---|---|---|
| 2410101 to 3 | `61eb8df` | 494.4, 495.7, 492.4 | 3.2, 2.8, 2.8 | 7.9, 7.6, 7.5 | 19.7 (24.2) | 73 to 86% |
| | `343d066b` | **309.0, 308.0, 318.7** | 0.3, 0.3, 1.5 | 5.8, 5.9, 5.9 | 31.6 (32.9) | 82 to 89% |
| 2410401 to 3 | `67f477dd` | 390.0, 402.8, 417.2 | 1.7, 1.2, 3.1 | 8.5, 8.5, 8.8 | 23.4 (26.2) | 90 to 94% |
| | `59175bbd` | **308.9, 312.9, 309.0** | 0.3, 0.5, 0.3 | 5.9, 6.0, 5.9 | 32.0 (33.5) | 85 to 90% |

By the medians, 0.2.0 takes 37% less time than the baseline and 23% less than the last release. Only 0.2.0 met the scenario's 360 s.
In the run of 318.7 s, the machine's host withheld 198 core seconds, against about 5 in that program's other two.

**The 23% overstates what a real fleet would gain.** `67f477dd` nearly filled the machine, and its median boat waited 165 to 186 s for a core, against 89 to 113 s for `59175bbd`.
In the simulator, where no boat waits for another's CPU, it [takes about 343 s](109-what-the-redesign-costs-at-scale.md), so expect about 10%.

**Memory is worse,** by 9 MB since the last release. In the package's run below, two minutes in, a boat's 31 MB were 14.5 MB of its own and 16.6 MB of mapped files, mostly the program.
We did not measure that split for the older programs.

## The channel, scaled down

The baseline needs 1,800 s for the main job on the channel, which was more than we could time. So one scenario keeps the 1,000 boats and sends a tenth of the delta (`canary-channel`, 4.5 MB),
and the other has 100 boats and a fifth of the delta (`bay-channel`, 9 MB). Both had a model of 10 MB. They ran side by side, as release builds on the idle machine, on seeds 2410301 to 3, and all passed.

| Boats | Program | Last boat, s | Lag, ms | CPU, s | Memory, MB | Busiest link, copies |
|--:|---|---|---|---|---|---|
| 1,000 | `67f477dd` | 132.1, 116.5, 120.2 | 9.9, 6.3, 6.0 | 0.9 to 1.0 | 22.5 | 1.61, 1.51, 1.49 |
| 1,000 | `5e805c5b` | 115.1, 115.4, 111.1 | 4.0, 4.6, 4.3 | 0.8 to 0.9 | 29.0 | 1.73, 1.72, 1.68 |
| 100 | `67f477dd` | 186.7, 190.5, 194.1 | 2.2, 2.3, 1.5 | 1.6 | 24.2 | 1.42, 1.51, 1.46 |
| 100 | `5e805c5b` | 188.0, 186.5, 185.8 | 1.2, 1.5, 1.4 | 1.5 to 1.6 | 29.9 | 1.67, 1.61, 1.67 |

The medians differ by 4% and 2%, which is no more than the old program's runs differ from one another. The busiest link carries more than it did.

The baseline ran only with the 100 boats, as a dev build, on a machine whose other work gave it a load of up to 400. The seeds were 2410201 to 3. Runs in bold **failed the bound on lag**.

| Program | Last boat, s | Lag, ms |
|---|---|---|
| `61eb8df` | 339.2, 332.2, 345.2 | 4.0, 2.5, 3.8 |
| `67f477dd` | **242.0**, **210.7**, 183.0 | 148, 151, 2.4 |
| `343d066b` | **228.4**, **262.1**, 184.4 | 103, 176, 1.8 |

These runs show that both later programs beat the baseline. They could not tell those two apart, which is why we timed them on the idle machine.

## As a user installs it

In a fresh clone of `59175bbd`, we ran `packaging/build` and unpacked the package with `dpkg-deb -x`. We did not install it with `apt`. We also ran `cargo install --locked --git` into another folder.
Each program was then given to the rig with `--driftnet`, to play `bay-links` with a 45 MB delta and a 46 MB model. The rig compares each of the 100 boats' deltas with the original, and hashes the model that each loads.

| Program | Seed | Result | Lag |
|---|---|---|---|
| The package | 2410501 | **Failed.** No boat held the whole release at the limit of 14 minutes. | 78 s |
| `cargo install --git` | 2410502 | All 100 boats held and ran the right bytes. The run **failed** on lag, on time (825 s for 360) and on copies sent by a boat (1.53 for 1.5). | 41 s |

Other work put the machine's load at 300 to 770, and the two rigs shared one scheduler group with each other and with a build. Frames arrived up to 80 s late.
A second run of each was stopped after five seconds, because the machine was needed. A third, with the same seeds and a scheduler group each, passed with a lag of about 5 ms.
The last of the 100 boats held the release after 311 s with the package, and after 315 s with `cargo install --git`.

The README's `cargo install --locked --path crates/driftnet`, `cargo demo` and `cargo quick-test` (730 tests) all passed in that clone. The last two used a build folder that was not empty.
We did not run its `publish` and `rollout` lines by hand.
