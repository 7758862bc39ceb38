# 901. The main job beside vessel control, on real daemons

## The question

Symbols now go in halves beside heavy traffic, and listeners time each symbol against its place in a spell. The simulator's hosts are punctual, and it only pretends to
decode. Do 1,000 real daemons deliver as quickly, and spare control as well? One machine cannot say: its senders [queue behind a thousand decoders](730-the-main-job-on-many-machines.md),
and a late sender is just what the listeners look for. By `scenarios/rig.md`, the smallest set-up is a hub and ten hosts of eight cores.

## Method

The fleet is `driftnet-lab fleet survey --seed 96400`, which is eight hops deep. The rig played `shared-channel.toml` on it with that seed and
`--set radio.other_traffic.share=0.1`, so 45 MB went out on one radio beside 10% of even traffic, with no gates. The programs were a release build of 3d6dc9b4. A hub and ten hosts
each had eight virtual cores, and the data was on real disks. The simulator of the same build played the same scenario and seed. It ran on the least busy host, in the kernel's idle class, for
seven minutes early in the delivery.

A script read each machine's stolen time from `/proc/stat` every five seconds. Six times during the run we read every daemon's `status --transfer`, and four times shore's `status`.
The last reading was at 2,396 s, so the counts of turns and spills leave out the last 100 s.

**We made one run at full size, and it passed.** Before it, we tried the commands on one machine with three boats and a dev build. One try did not start, because its positions file was empty,
and our own time limit ended the other in its warm-up. Neither measured anything.

## Real daemons against the simulator

| 1,000 boats beside 10% of even traffic | Real daemons | The simulator |
|---|--:|--:|
| **The last boat holds 45 MB, s** | **2,496** | 2,477 |
| The median boat, s | 2,337 | 2,370 |
| **Control's added loss in its worst minute, in points** | **2.7** | 2.7 |
| The same at the worst boat | 8.2 | 8.4 |
| 99% of control's hops wait at most, ms | 58 | 58 |
| Copies on the busiest link | 1.97 | 1.96 |
| Lag at the 99th percentile, ms, of 10 allowed | 4.3 | |
| Promises broken | 0 | 0 |
| The median daemon's computing, s | 21.3 | |
| The median daemon's wait for a core, s | 12.0 | |
| Turns that were won | 1,228 | |
| Times that a sender heeded word of a spill | 6 | 0 |

**Real daemons delivered as quickly as the simulator, and spared control as well.** The last boat was 0.8% later and the median boat 1.4% earlier. With one run of each, neither difference means anything.
The median daemon computed for under 1% of the run, and used 47 MB of memory at most. No frame was lost between hosts, and none overflowed a socket.

In [730](730-the-main-job-on-many-machines.md), real daemons beside 5% of traffic took 7% longer than the simulator. That was another fleet, and its lag was 16 ms, so we cannot credit the program with closing the gap.

## Late hosts

The hosts were busy for 14 to 20% of the delivery, and the hub for 3%. Hypervisors withheld 1.4% of the hub's time, and 0.7 to 6.7% from nine of the hosts. The tenth lost 18%, and 46% in its worst minute.
Its own lag was 11.8 ms at the 99th percentile, which is over the rig's bound, although the fleet's as a whole was within it. The latest frame of all was 94 ms late. Such machines vary from run to run, so another run may be less lucky.

**Listeners seldom blamed a sender.** Senders noted a spill six times, and five of those were on that worst host. In two the sender stopped its turn, in one it halved its spells, and in three it went on.
The simulator had none, so late hosts are the likely cause. No station logged that its radio was slower than its config says, and none of our readings of shore showed a `slow_radio` alert.

## What went wrong

**Shore raised an alert about a healthy release that was still on its way.** At 2,222 s it judged that "the stage is overdue: too few of the stage's boats have run the release for the whole soak",
and its `status` added "you must decide". About 70 boats then held the release, and only two of the 30 canaries ran it. They had switched at 2,082 s. The delivery was within every estimate that we read from
shore, the first of which was 27 to 47 more minutes at 620 s. The alert cleared by itself at 2,446 s, and shore gave no order because of it, but an operator would have been called for nothing.

We did not trace it. The judge counts lateness from when half of the canaries that it hears have switched, and most boats hold their reports back during a delivery. So we suspect that those two early canaries started
the clock for all 30. We did not look for the same alert in the simulator, and the rig's checker does not count it as a violation.

**Thirteen sound boats were "not heard from" at shore in all four readings,** from 620 s to 2,396 s. All of them received the release. Probably their first reports had not arrived when the two minutes of warm-up ended,
and they then held them back like the others. We did not confirm that, and the run ended too soon to show when they would have been heard.
