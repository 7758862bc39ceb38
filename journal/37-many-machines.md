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
`publish` is, and each host's audit holds its symbols to a release that it packed by itself.

**Events.** A `kill` of `random:10%` depends on the history so far, which only the hub has, so playing it would be a command. We refuse every event on a
boat's process or disk rather than allow the few with fixed times and names. The one-machine rig has them all.

**The history.** A host finds out by itself that it was away: from a folder that is not empty, a sleep that took too long, or results with no receipt.
Every line goes into a boat's log before it is sent, and a restart sends the logs again. In the fault run below the history had all 20 power
losses, 13 pauses and 15 cuts that were made, and one cut of 1.3 s that was not.

## Measured

Virtual machines: a hub of 8 cores, and 50 hosts of 20 boats each, over tunnels with an MTU of 1,500 and round trips of 2 ms. They shared their
processors with strangers, who took 7 to 18% of the time on the three that we looked at. Seed 1. Every run is listed.

RESULTS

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
that is just when the election is held. One protocol thread had waited 11.7 s for a core, and run for 3.1. Now only a daemon's worker threads give way on such
a host. The table also warns of a real boat whose processor and disk take most of a second over a chunk of 1 MB.

**Raising the radio's priority did little** for its lag on 2 cores: with a third of the hosts each at normal priority, `nice -15` and real-time
priority, their median p99 was 6.4, 5.8 and 5.2 ms.

**A machine vanished** in one run, and its replacement would have joined with an empty disk and no word of it in the history. It now says `wipe`.
