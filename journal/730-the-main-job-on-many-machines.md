# The main job on many machines

## The question

On one idle machine with 32 cores, 1,000 daemons with two radios took 625 s where the simulator takes 418
([stripes](601-stripes.md)). Is the host to blame, or the product? One machine cannot say, since it is the suspect.
We need the same fleet with cores to spare, which by `scenarios/rig.md` is a hub and ten hosts of eight cores.
The same hosts should show where the time goes on one radio, what other traffic does to 1,000 real daemons, and whether they keep
their promises when whole machines fail. Power cuts need only three small machines.

The first runs pointed to senders that wake late. Whether a longer queue mends that needs both programs side by side, at full size.

## Method

The fleet is `driftnet-lab fleet waterways --seed 2450102`, which is seven hops deep. The rig played `canary-channel.toml` on it with that seed and a
model of 46 MB, using a release build of 8ca3d8cd. A hub and ten hosts each had eight virtual cores, and the data was on real disks. The hosts' hypervisors withheld up to 23% of
their time in the two runs of this table, and up to half in later ones. So **every run of 1,000 daemons here failed the rig's bound on lag,** which is 10 ms. None broke a promise.

A script beside the rig read each thread's `schedstat` when its boat heard of the release and when it held it. It looked every two seconds for a thread that
was waiting for the disk, and took the counts of bytes and rounds from `status --json`.

## Where the time goes

| 1,000 real daemons, on ten hosts | One radio | Two radios |
|---|--:|--:|
| **The last boat holds 45 MB** | **858 s** | **498 s** |
| The simulator, for the same fleet | 840 s | 418 s |
| **The limit:** `driftnet-lab yardstick`, a central scheduler that knows everything | **641 s** | **321 s** |
| What one boat needs just to hear 45 MB, at 2 Mbps a radio and 20% loss | 225 s | 113 s |
| Time over the limit | 1.34 | 1.55 |
| **Phases: half of the boats, 90%, and the last** | | |
| Has the manifest | 1.4, 1.8, 2.9 s | 1.3, 1.9, 3.1 s |
| Holds one chunk | 30, 43, 56 s | 29, 43, 55 s |
| Holds half of the 42 chunks | 404, 423, 461 s | 231, 256, 263 s |
| Holds them all | 810, 840, 858 s | 453, 484, 498 s |
| The same in the simulator | 814, 833, 840 s | 398, 410, 418 s |
| The 30 canaries run it | 811, 852, 853 s | 456, 489, 493 s |
| **The first 90% of the boats, from the manifest to the last chunk** | | |
| Computing, in all threads and commands, as a share of one core | 1.2% | 2.2% |
| Sending, as a share of each radio's time | 0.8% | 0.9% |
| Some thread waits for the disk | 0.2% | 0.2% |
| The protocol's thread waits for a core | 1.7% | 4.1% |
| **Their rounds,** which fill nearly all of that time | 124 | 138, on both radios |
| Receiving something that the boat needs | 41% | 44% |
| Waiting, while a neighbour passes on a chunk that the boat has | 44% | 39% |
| Waiting, with no sender in range | 9% | 9% |
| Waiting, while senders in range collide | 5% | 6% |
| Sending | 1% | 1% |

The boats hardly work. They wait for the air, because a chunk that crosses a neighbourhood takes it for about three rounds: one to come in, one to be passed on, and one
in which the next relay would drown any sender here. Of a boat's ten seconds of computing, the protocol's thread takes six or seven, and decoding one or two. That thread wakes once for each of some 80,000 frames.
A profile of it was flat: no function of ours had over 4%, and the kernel's switching of tasks came first.

**The last boats were last because they are furthest from shore.** The tail, from 90% to the last, is 18 and 14 s, or under three rounds. Each hop adds a round to the first chunk. Of the last tenth,
all were at hops 5 to 7 with either number of radios. They were spread over all ten hosts, and did no more work than the others. But they had no sender in range in 25% and 20% of their rounds.

What stands between two radios and the limit is thus 97 s of protocol, which the simulator also has, and 80 s that only these hosts showed.

## The host, or the product?

**Mostly the host, through a weakness of the product.** Moving from one machine to eleven took the time from 625 s to about 500. With one radio, the real daemons are within 2% of the simulator.
The rest follows how late the hosts ran, and [a sender that is late](731-a-sender-on-a-late-host.md) loses slots. Every run with two radios is here:

| Hosts | Program | Last boat, s | Rounds of receiving | Lag, ms | Withheld from the worst host | The median boat's computing, and wait for a core, s |
|---|---|--:|--:|--:|--:|--:|
| The simulator | | 418 | 45 | | | |
| One, with 32 cores ([601](601-stripes.md)) | acfffc55 | 625 | | 2.3 | | wait 115 |
| 10 | Release | 498 | 61 | 19 | 21% | 10, 17 |
| 10 | Release | 502 | 66 | 23 | 35% | 11, 23 |
| 10 | Release, with 731's queue | 509 | 57 | 12 | 23% | 10, 12 |
| 32 | Release | 553 | 72 | 107 | 51% | 11, 5 |
| 10 | Dev | 573 | 76 | 17 | 20% | 22, 36 |
| 10 | Dev, with 731's queue | 527 | 71 | 19 | 25% | 19, 29 |

**The run that should have settled it did not.** On 32 hosts the daemons had cores to spare, but more machines meant more bad ones, and one lost half of its time. Each host held relays that others waited for.
So **no run has yet shown 418 s on real daemons,** and a second cause is not ruled out. That needs machines whose cores are their own.

On one machine the rig puts every thread of a large fleet in the kernel's idle class, so a sender queues behind a thousand decoders. That would explain its 625 s beside a punctual radio, but we did not test it.
A dev build doubles a daemon's computing, and should not be timed.

## Beside other traffic

The rig could play other traffic only on one machine. Each host now keeps its own boats' counters and gates, and exchanges them with the hub's model ten times a second. On four boats and two hosts, with gates,
that took 33.6 and 33.5 s for the simulator's 33.4, and hops waited 180 and 182 ms for its 181.

These runs are `shared-channel.toml` with seed 2450102, which has 5% of even traffic. The daemons were the release build of 8ca3d8cd, on ten hosts.

| | No gates | The simulator | `gate = "every-hop"` | The simulator |
|---|--:|--:|--:|--:|
| The last boat, s | **1,881** | 1,751 | **1,392** | 1,227 |
| The median boat, s | 1,775 | 1,667 | 1,265 | 1,153 |
| Control's added loss in its worst minute, in points | **2.3** | 2.4 | **1.5** | 1.1 |
| The same at the worst boat | 8.5 | 9.3 | 5.0 | 4.5 |
| 99% of control's hops wait at most, ms | 46 | 46 | 195 | 188 |
| Copies on the busiest link | 1.84 | 1.73 | 1.46 | 1.44 |
| Lag, ms | 16 | | 31 | |

Real daemons took 7% and 13% longer, and harmed control about as much. One host of the gated run lost 45% of its time.
