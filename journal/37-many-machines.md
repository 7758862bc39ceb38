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
it passes on hosts with more cores. No fault run was made on `channel`. [Later runs](47-what-real-processes-lost.md#measured-afterwards) add that one, and repeat both main jobs.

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
