# One account for the radio, at the second attempt

[The first attempt](330-one-account-for-the-radio.md) kept the cap, and was undone because a whole model then stalled. That stall was [an older bug in pull](bugs/20.50-a-pull-waits-for-ever-beside-a-slow-schedule.md), which the account only made likelier. We fixed it, and put the account back.

**The design.** A station on a capped channel charges every frame that it sends or hears to one account, apart from a schedule's symbols.

| While the account is overdrawn | What happens | The bound, since a liar can overdraw it |
|---|---|---|
| A pulled symbol, if another sender has lately been heard | It is put off by a rest. | Seven rests |
| A report that is no alarm, or a full reminder | It waits for room. | A moment that each frame draws, within the time for a full frame from every neighbour |
| Rollbacks, alarms, hellos, the exchange of records, route adverts | Nothing | |

A new rollback overdraws the account for ten seconds, which reserves room for its burst. On links nobody overhears how full shore's radio is, so a capped report always waits for its drawn moment. With no cap, none of this draws a random number or changes a frame.

**What differs from the first attempt.** It doubled the wait between a boat's reports. That does nothing when a whole crowd has been quiet and then reports at once, which is how the cap was broken. A drawn moment spreads those first frames.
We first counted the wait from when the account was overdrawn, but a liar could have restarted it for ever. So it is counted from when the frame was due.
At first a lone pull gave way too, and [a crowd's talk then held up a release](bugs/20.56-talk-alone-holds-up-a-pull.md). The table and the costs below were measured before that was mended.

| Story | Cap | Over it before | Worst | Over it now | Worst |
|---|--:|--:|--:|--:|--:|
| Sixty canaries at 100 kbps | 20% | 16 of 16 | 30.8% | 0 of 12 | 17.2% |
| A recall among 24 boats | 20% | 1 of 48 | 20.3% | 0 of 48 | 15.3% |
| A rollback across four hops of 30 | 20% | 6 of 8 | 24.6% | 0 of 8 | 17.6% |
| The same with hops of 60 | 20% | 4 of 4 | 30.7% | 0 of 4 | 19.8% |
| 200 boats on links at 100 kbps report a stage | 20% | 3 of 3 | 44.8% | 0 of 6 | 17.3% |
| Swarm story 30139882, its first minutes | 40% | 3 of 4 | 73.3% | 0 of 3 | 32.5% |
| 424 fresh capped stories of the swarm, under 60 stations | | 1 | | 0 | |

The second and third rows were measured before reminders gave way too, and with three rests. Three rests let 30139882 reach 41%.

**Cost,** under a cap only. Among the sixty canaries, 20 kB takes 500 to 600 s where it took 330 to 440. The recall among 24 boats settles after 126 to 268 s, for 121 to 229.
A report on links waits up to 30 ms for each neighbour at 2 Mbps under 0.2, and made-up names stretch that. A liar that fills a third of the cap, and sends some symbols, makes pulls near it eight times slower, though not the floor.

**What it does not cover.** It sees only frames that are decoded, and it does not slow a probe, the floor or an inventory. See [20.52](bugs/20.52-two-parts-of-a-fleet-break-the-cap.md) to [20.55](bugs/20.55-recalls-and-reports-on-the-slowest-radio.md).
