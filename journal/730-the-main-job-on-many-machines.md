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
model of 46 MB, using a release build of 8ca3d8cd. A hub and ten hosts each had eight virtual cores, and the data was on real disks. The hosts' own hypervisors withheld 3 to 23% of
their time, so **every run on ten hosts failed the rig's bound on lag,** with 17 to 31 ms for the 10 allowed. None broke a promise.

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
