# The daemon: threads, the detector's commands, and memory

**The problem.** The protocol paces 6 ms frames, so its loop may never wait for a disk, a detector or an operator. It has
32 MB and 5% of a core, and must be safe to kill at any moment.

**One loop on `ppoll`, and plain threads.** An async runtime was not measured: its timers tick in milliseconds, and disk
work would go to threads anyway. `strace` shows one `ppoll` and one `recvfrom` for each frame received. There is no
shutdown sequence, because the store has to survive SIGKILL regardless and a second way to stop would be the less tested.

**Commands must die with the daemon.** Otherwise an `activate` left over from a killed daemon could load a version that
the next daemon has rolled back.

| Option | |
|---|---|
| `PR_SET_PDEATHSIG` | Reaches only the direct child, not what a shell script starts, and needs `unsafe`. |
| A cgroup | Thorough, but needs privileges or systemd. |
| A process group led by a shell that waits on a pipe (chosen) | Reaches grandchildren, after SIGKILL too. Costs one `sh` a command. A command that calls `setsid` escapes. |

**Who signs.** The station signs stages, since it holds the roster. Releases and rollbacks are signed by the command and
handed over as a parcel, so the release key never reaches the station, and a rollback works the same on an island.

**Memory.** Peak resident MiB for a 45 MB delta of a 200 MB model, three stations in a line on `channel`, without loss and
at a raised rate, on a busy machine. About 4.6 MiB of each is mapped files, which daemons on one machine share.

| | Relay | Last boat | Shore |
|---|---|---|---|
| First version, two runs | 31.2, 30.2 | 23.1, 23.1 | 90.3, 90.4 |
| One malloc arena | 29.4 | 20.6 | 90.5 |
| A fixed 128 kB `mmap` threshold | 26.4 | 18.3 | 90.3 |
| The coder's stripe halved, to 192 bytes (chosen) | 28.8 | 21.3 | 90.5 |
| The stripe at 128 bytes | 29.1 | 22.0 | 90.4 |
| 192 bytes, and a parcel kept in one buffer (shipped), two runs | 28.8, 28.8 | 21.4, 21.4 | 48.3, 48.8 |

The guess was that per-thread arenas would dominate; they cost about 2 MiB. The threshold saves most, but cost the relay
and the last boat 16% and 49% more CPU, and can be set only by `unsafe` or by the environment (`MALLOC_MMAP_THRESHOLD_`). On
`links`, whose chunks are smaller, a relay peaks at 18.9 MiB.

Shore at first kept 60 MiB for good on `links`: it copied each chunk out of the request, and the allocator never
returned those small pieces. Chunks now share the request's buffer, and shore falls back to 17 MiB. That still left it over
the budget while it took a release, until [parcels were streamed to disk](21-by-hand.md).

**CPU**, first version, at 2 Mbps with a 600 MB model, from start to activation, the build included: 2.9% of a core for a
relay on `links`, and 1.3% for a receiver on `channel`. A boat with many neighbours was not measured here.

**What real processes found.** On `links`, a holder that first heard a neighbour's want before it had finished waking
never advertised at all. Every test that published straight after starting shore hung on it.

## Memory again, with the beat

Blends and many partial chunks took a `channel` daemon over its budget: 34 MB for the median boat of `bay` and 38 for the
worst, with a 45 MB delta. On `cove`, with the radio sped up and one run each:

| | Median | Worst | CPU, worst |
|---|---|---|---|
| Smaller buffers for symbols (7 and 3.5 MB, from 10 and 5) | 33 MB | 35 MB | 7.8 s |
| And the fixed `mmap` threshold | 26 MB | 32 MB | 10.0 s |
| **And one arena** | **27 MB** | **30 MB** | 8.8 s |

So we took the threshold after all, for the workspace's only `unsafe` block. The CPU is about 1% of a core over the main job.
