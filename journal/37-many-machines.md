# Many machines

## The problem

On one machine the [rig](10-the-rig.md) can carry a release to 1,000 daemons, but not let them build it: that is 650 GB. And a
power cut there is a loop device's. So the fleet had to be spread over machines that can really fail, without a second radio
model, and with no way for one machine to run commands on another.

## Choices

**Where the radio runs.** Collisions and busy receivers do not stop at a machine's edge.

| Option | Why not |
|---|---|
| Every frame through one machine | About 2 Gbit/s on `links`, where a machine of ours carries a few hundred Mbit/s. |
| Each host models its own boats | Carrier sense acts within 20 µs, and hosts are 1 ms apart. It would be another radio. |
| Each host runs the whole model, in step | One host that stops would stop them all. |
| **One model, which sees only times and lengths** | Chosen. The other three were reasoned about, and not built. |

A host keeps each frame and sends the hub a stamp of about 16 bytes. The hub answers with the frame's fate, and the frame goes straight
to its receivers' hosts, once to each. That is three crossings inside the radio's 20 ms. Stamps and fates go in batches of 4 ms, since the hub pays by the
packet. On one machine the model waits for every listener; here it runs 8 ms behind the clock and waits for nobody, and
the report says how late that made frames. On `links`, 99% of 58 million stamps were within 0.13 ms, and of 52 million deliveries none was lost.

**Clocks.** Our first two machines disagreed by about 3 ms, half a frame. Each host reads the hub's clock from the receipts for its
results, and believes the quickest round trip of the last five seconds.

**Keys and releases** come from the seed, by the simulator's own signer. So on many hosts `new-fleet` and `enrol` are not run, but
`publish` is, and each host's inspector holds its symbols to a release that it packed by itself.

**Events.** A `kill` of `random:10%` depends on the history so far, which only the hub has, so playing it would be a command. We refuse every event on a
boat's process or disk rather than allow the few with fixed times and names. The one-machine rig has them all.

**The history.** A host finds out by itself that it was away: from a folder that is not empty, a sleep that took too long, or results with no receipt.
Every line goes into a boat's log before it is sent, and a restart sends the logs again. In the fault run below the history had all 20 power
losses, 13 pauses and 15 cuts that were made, and one cut of 1.3 s that was not.

## Measured

Virtual machines: a hub of 8 cores, and 50 hosts of 2 cores and 20 boats each unless it says otherwise, over tunnels with an MTU of 1,500 and round trips of 2 ms. They shared their
processors with strangers, who took 7 to 18% of the time on the three that we looked at. Seed 1. Every run is listed.

The model is 600 MB, and every boat built and ran it. `settled_for` was cut to 2 s, and `warm_up` to 45 s on `links` and 30 s in the last run. No run broke a promise.

| Scenario | Code | Median, last boat, last running, s | The same in `sim` | Radio late: p99, worst, ms | Worst daemon | Result |
|---|---|---|---|---|---|---|
| `kestrel-links` | `d43c405` | 313, **337**, 354 | 319, 346, 370 | 6.7, 1,499 | 22 MB, 14 s of CPU | pass |
| `kestrel-channel` | `d43c405` | 889, **934**, 936 | 798, 849, 873 | 3.7, 991 | 30 MB, 13 s | **fail**: 900 s is allowed |
| `kestrel-channel`, 32 hosts of 4 cores | `a70a795` | 847, **880**, 884 | 802, 840, 870 | 4.9, 142 | 31 MB, 16 s | pass |

Smaller runs: `bay-links` with a 600 MB model on five hosts, 84.0 s, which failed on lag (p99 15.6 ms) while every thread ran at normal priority; `kestrel-links`
with 9 MB, 85.1 s; and `kestrel-channel` with 15 MB at `431b0fe`, 335.6 s (`sim`: 317 to 353). Two more runs of `kestrel-channel` were stopped part of the way: one at `431b0fe`, as slow as the
first, lost a machine; and one at `945d4e5` had a bug that was already mended, and that took `sim` to 1,104 s.

### Machines that fail

`own/hosts-fail.toml` at `d43c405`, on `links` with a 100 MB model and a warm-up of 20 s. Shore rolls out 45 MB by itself, and that is rolled back a minute into the next
release. For the first 510 s one host after another, drawn at random, lost power, was frozen for 12 s or was cut off for 15. Across the rollback five hosts
were cut off for 45 s and one was frozen as long; four lost power 3 to 6 s after it was signed, and so did one of those that were cut off. Three more lost power
as the next release arrived. A power loss dropped all unsynced writes to the boats' data, and spared the logs.

| | With the faults | `sim`, without |
|---|---|---|
| Promises broken | none | none |
| The first release: last boat | 361 s | 343 s |
| Boats that lost power, and started again | 400, into a verified model in 2.9 s (median) and 11.6 s (worst) | |
| Of those: had heard the rollback, and had not yet reverted | 40 | |
| The rollback was heard | by 880 boats in 2.6 s, and by the 120 that were away in 33 to 41 s | 2.3 s |
| Slowest revert | 10.5 s awake | 2.0 s |
| The next release: last boat | 204 s, and all 1,000 ended on it | 164 s |
| Radio late, p99 | **12.7 ms: fail**, as 10 is allowed | |

So the fleet met its `[expect]`, and the rig failed its own bound. Frames that wait for a frozen host count as late, but most hosts were near the bound or over it by themselves.

### Not yet shown

Machines were not to be had for more. `kestrel-links` and the fault run are from before the protocol's last changes, and the fault run is a failure until
it passes on hosts with more cores. No fault run was made on `channel`. [Later runs](47-what-real-processes-lost.md#measured-afterwards) add that one, and repeat both main jobs. [Both fault runs have since passed](#keeping-time-while-machines-fail).

## What went wrong

**`channel` was 10% slower than `sim`, and missed its 900 s.** The radio had kept time, and the round was as long as in `sim` (6.37 s, against 6.33). The harbour needed
128 of them, for 114 to 117. With a 15 MB delta, whose chunks are smaller, the two agreed. Our guess was the machines' noise in general, so we added
kinds of it to a scratch copy of `sim`: 15 MB, three seeds each.

| Added | Median boat, s | Last boat, s |
|---|---|---|
| nothing | 287 to 307 | 317 to 353 |
| 20% of timers up to 10 ms late | 283 to 300 | 307 to 328 |
| 3% of frames up to 10 ms late | 292 to 302 | 331 to 337 |
| every decode up to 150 ms longer | 288 to 301 | 312 to 339 |
| up to 300 ms | 293 to 319 | 317 to 362 |
| up to 800 ms | **336 to 355** | **401 to 421** |
| 1% of timers up to 100 ms late | **304 to 321** | **345 to 371** |

So the beat bears small noise, and not long stalls. A host makes those: its boats are neighbours, up to 17 of them decode a chunk in the same half second, and
that is just when the election is held. One protocol thread had waited 11.7 s for a core, and run for 3.1. That is the likeliest cause, so now only a daemon's worker threads give way on such
a host. With that, more cores and a later protocol, which were not tried apart, the gap was 5%. [Most of that was the rig's own](47-what-real-processes-lost.md), we found later. The table also warns of a real boat whose processor and disk take most of a second over a chunk of 1 MB.

**Raising the radio's priority did little** for its lag on 2 cores: with a third of the hosts each at normal priority, `nice -15` and real-time
priority, their median p99 was 6.4, 5.9 and 5.2 ms.

**A machine vanished** in one run, and its replacement would have joined with an empty disk and no word of it in the history. It now says `wipe`.

## Keeping time while machines fail

Both fault runs had failed the bound on lag. A scratch build counted late frames each second, at each step of their way, with 210 boats on seven hosts. There were three causes.

**The daemons took the radio's cores.** On the worst host, 1.7% of frames arrived over 10 ms late, but 14% were handed over that late: each frame wakes a daemon, which takes the core while the courier has more to deliver.
The radio's threads now run in the real-time class. On hosts of two cores, 0.9 to 14% of frames were late before, and 0.03 to 0.17% after, on other machines of the same kind. Our earlier trial had shown little, perhaps because those hosts had 20 boats and not 30.

**Frames waited for a host that was frozen or still starting,** in its socket, and were counted as late by all that time. By the scenario's rules nothing reaches such a boat, and on one machine the same wait is in the daemon's
socket, and was never timed. For the runs below they were counted apart, as `untimed`, during any pause that the history had. An independent review found that too loose: a host that
stalled for a second by itself was excused too, and also hid what was `lost`. A host cannot tell the two apart, so **every frame is now timed again**, and a host that is away fails any run whose scenario lacks `hosts_may_fail`.
The bound is unchanged. The two fault runs that passed left out 0.21% and 0.38% of their frames, where 1% may be late. So they would probably pass, but **they have not been run again.**

**Two cores are too few for 28 boats on `links`,** once the tunnels have 36 peers. No priority mends that.

Every run with 1,000 boats is listed. All had an MTU of 1,500, round trips of 2 ms and seed 1. The fault runs had a `warm_up` of 20 s, and the others 30 s, with 2 s of `settled_for`.

| Scenario | Code | Hosts, cores each | Last boat, s | `sim`, no faults | Radio late, p99 | `untimed` | Result |
|---|---|---|---|---|---|---|---|
| `hosts-fail` | `c9ad411` | 36, 2 | 404 and **545** | 341 and 164 | **14.7 ms** | 0.18% | **fail**: lag, and promise 2 |
| `hosts-fail` | `d9820e1` | 36, 4 | 378 and 202 | the same | 0.6 ms | 0.21% | pass |
| `hosts-fail-channel` | `d9820e1` | 20, 4 | 418 and 297 | 351 and 200 | 1.4 ms | 0.38% | pass |
| The main job on `fleet marina --seed 2000001`, with a 60 MB model that every boat ran | `d9820e1` | 10, 8 | 798 | 810 | 3.9 ms | none | pass |
| `physical-channel` | `d9820e1` | 10, 8 | **1,172** | 1,081 | 1.4 ms | none | **fail**: 950 s is allowed, which `sim` misses too |

The 8% on the physical radio is within `sim`'s own spread: with the warm-up one and two seconds longer it took 1,193 and 1,191 s, and 1,202 with decodes of 100 ms and encodes of 30.

Both runs on `links` had the same faults at the same times: 20 power losses, 13 pauses and 16 cuts, laid out [as before](#machines-that-fail). `channel` had 18, 13 and 14. In the runs that passed, the last boat heard the rollback
after 47 and 44 s, as its host came back, and the slowest reverts took 4.2 and 2.2 s. On `channel`, 43 boats lost power between hearing it and reverting. On `links` none did: the reverts were over by then.

**The broken promise was a lost line.** One boat seemed to stay on a rolled-back version for 119 s. Its log has the detector's `loading` a second after the rollback, and `activated` five seconds later, so the command had succeeded. But it lacks the
`running` line that the command prints before it does. A supervisor waited only 200 ms for the thread that passes such output on, and that host was starved. Holding the output up loses the line in the same way, and
that is [mended](bugs.md#on-many-machines). In the same run, one host whose boats all had to catch up at once had no core left for decoding, and took six minutes longer than the rest.

## One machine that is too busy

`canary-links` with 1,000 daemons on 32 cores [took 10% longer](47-what-real-processes-lost.md#measured-afterwards) than `sim`. The daemons used some 24 cores, and the rig 3 to 5 more, so the machine was about 90% busy. We gave smaller
fleets as few cores for each boat, with the daemons in the idle class as in a crowd: 9 MB to `fleet waterways --seed 2000001` at `c9ad411`, one run each.

| Boats | Cores | Busy | Median wait for a core, s | Last boat, s | `sim` | Gap |
|---|---|---|---|---|---|---|
| 120 | 6 | 48% | 13 | 86 | 87 | -1% |
| 100 | 4 | 56% | 11 | 99 | 102 | -3% |
| 140 | 6 | 67% | 11 | 81 | 83 | -2% |
| 100 | 3 | 87% | 27 | 103 | 102 | +1% |
| 120 | 3 | 90% | 31 | 91 | 87 | +4% |
| 100 | 2 | 92% | 23 | 105 | 102 | +3% |
| 140 | 3 | 95% | 41 | **106** | 83 | **+29%** |

So the gap comes with a full machine, and goes when the same fleet has more cores. The radio kept its bound in all seven, so `lag` does not show it; `waited_s` does. We did not run 1,000 daemons on one machine again.
A first series, on `bay`, had to share its cores with other work: 86, 88, 119 and 138 s on 32, 4, 3 and 2 of them, for 87 in `sim`, and all four failed on lag.
