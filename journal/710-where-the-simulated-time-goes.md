# Where the simulated main job's time goes

One run each of `sim --explain`, with 1,000 boats and 45 MB on a silent channel, at 8ca3d8cd. The fleet is `driftnet-lab fleet convoys --seed 71201`, played with that seed.
It is nine hops deep, with lone relays, and shore found it a [timetable](670-a-timetable-from-shore.md). Two radios are `--set radios.2.kind=channel`. All times are seconds from `publish`.

| | One radio | Two radios |
|---|--:|--:|
| **The last boat** | **847** | **465** |
| The limit | 735 | 368 |
| Times the limit | 1.15 | 1.26 |
| The manifest: half, 90% and all of the boats | 1.6, 2.0, 3.4 | 1.5, 2.0, 7.1 |
| A first symbol | 37, 44, 58 | 31, 44, 63 |
| The whole delta | 828, 834, 847 | 439, 453, 465 |
| The long tail | 13 | 12 |
| **Until 90% held it, the rounds of the average boat's radio** | | |
| Sending | 0.4% | 0.5% |
| Receiving something useful | 32.9% | 31.2% |
| Hearing something useless | 60.7% | 55.3% |
| Waiting, because senders collided | 0.1% | 2.5% |
| Waiting, with no sender in range | 4.0% | 6.4% |
| Waiting for a schedule | 0.4% | 0.9% |
| Finished | 1.4% | 3.2% |
| **The same time, by the airtime of symbols that it** | | |
| Sent | 0.4% | 0.5% |
| Heard, of chunks that it lacked | 23.0% | 21.1% |
| Heard, of other chunks | 33.9% | 35.8% |

The rest of the airtime is lost frames, control slots and silence. The table has no row for computing or the disk: no boat gave up a turn for its disk, and only real daemons can show what those cost.

**The limit.** A lone relay must hear each chunk, send it, and keep silent while the next hop sends it, so the delta takes the air around it three times. At 2 Mbps that is 540 s of payload. Framing adds 48 s, and
a loss of 20% adds 147 s. Two radios halve the sum. The yardstick for one radio is 797 s.

**The useless 61% is the limit itself.** A boat in a crowd hears each chunk up to three times: from the hop before it, from its own and from the next. Only a third can be useful, and 32.9% was.

| What lies between the limit and the run | One radio | Two radios |
|---|--:|--:|
| The limit | 735 | 368 |
| The margin for bad luck and the control slots, in 126 or 63 rounds of 6.34 s | 64 | 32 |
| The last chunk's six further hops | 38 | 38 |
| The rest: the wait for the probe, longer rounds at first, and slips | 10 | 27 |

**Why the last were last.** On one radio they were the boats at hop 9, which the last chunk reaches last, and one at hop 7 that waited for a mended chunk. On two they were at hops 8 and 9.
None was slower or had more work. They waited for the hops before them.

**What to speed up.** On one radio a fleet with a timetable is within two rounds of what its design allows, and [the margin and the slots are at a flat optimum](116-header-slots-and-margin.md). On two, the hops do not
halve, so this fleet cannot beat 438 s with chunks of this size, and the target of 415 s is out of its reach. The time to be won is in the fleets that get no timetable.
