# Faults and power cuts on many machines

Both tests ran once, on a dev build of a2eaedd5, which is release 0.4.0. [Entry 730](730-the-main-job-on-many-machines.md) describes the machines.

## A thousand daemons, at the peak of a delivery

The rig played `own/hosts-fail-two-radios.toml` with seed 2450103, on a hub and 24 hosts of 41 or 42 boats each. The boats had two radios, and the first also carried 5% of other traffic.
While 45 MB spread, the shore that had published it was killed for good, an island was cut off for 90 s, and a second shore rolled back the version that every boat ran. Whole hosts failed too:

| A host | At these seconds, with the rollback at 480 | For |
|---|---|---|
| Lost its power, and its unsynced writes | 334, 472, 484, 614 | 8 to 48 s |
| Had every process killed | 368, 486, 564 | 8 to 14 s |
| Was frozen | 344, 466, 638 | 20 to 45 s |
| Was cut off | 388, 528 | 40 and 60 s |

| | Real daemons |
|---|--:|
| Promises broken | **0** |
| Boats that ran the new version at the end | 1,000 |
| The last boat holds it, s | 860 |
| The last boat hears the rollback, s | 110 |
| The slowest revert, s | 4.7 |
| Copies on the busiest pair | 1.69 |
| Control's added loss in its worst minute, and at the worst boat, in points | **8.8,** 19.7 |
| Lag, ms | **19.7,** for the 10 allowed |

**The run failed the rig's bound on lag, and the machines were what was late.** The daemons cannot have held up the rig's radio, since its threads were in the real-time class, and no host was over a fifth busy.
The hypervisors withheld 3 to 29% of each host's time, and 11% of the hub's. On each host we also ran a thread above all others that did nothing but sleep for 4 ms. It overslept by up to 118 ms.
The three hosts where it did so most were the three with the worst lag: 62, 61 and 29 ms. But even the most punctual hosts had a lag of 10 to 12 ms. We put that down to the hub, the
senders' hosts and the tunnels between them, which we did not time apart. This says nothing about the 74 ms that one machine showed on 70d2d7fd.

### Faults make a delivery harm control

**Control lost 8.8 points in its worst minute, where the limit is 5, and that is the product's fault.** We gave the simulator the same fleet and seed, and the same boats' faults at the same times. A host's cut became a pause.

| | Worst minute, points | Worst boat | 99% of hops wait at most | The last boat |
|---|--:|--:|--:|--:|
| Real daemons | 8.8 | 19.7 | 105 ms | 860 s |
| The simulator, with those faults | 8.9 | 15.8 | 101 ms | 993 s |
| The simulator, with only the scenario's own | 2.3 | 7.8 | 46 ms | 700 s |

Our first guess was that restarted boats send without yielding until they have noticed the traffic again. It was wrong, at least for 100 boats on one radio: restarting 42 or all of them, or pausing 42, gave 2.5 points for a calm 2.6.

Yet restarts are part of it. In the first twelve minutes of the large run, the restarts alone gave 9.5 points, and the pauses alone 2.6. Both had the lost shore, the cut and the rollback. In both, some twenty boats
began schedules of their own on the first radio once shore's had expired. **The cause is not traced.** Rival schedules whose spells do not coincide are the next suspect, though the pauses had those too.

To replay it in the simulator, add `power-cut` and `start` events to the scenario. A host's boats are a run of 41 or 42 in the positions file, and `N` below is the host's number, from 1 to 24. Version 3 was published at 265 s, since packing it took time.

| Host `N`, with the boats for which ⌈24 × number ÷ 1,000⌉ is `N` | 2 | 12 | 19 | 4 | 14 | 1 | 11 |
|---|--:|--:|--:|--:|--:|--:|--:|
| `power-cut`, s | 334 | 368 | 472 | 484 | 486 | 564 | 614 |
| `start`, s | 366 | 382 | 520 | 492 | 494 | 576 | 632 |

## Power cuts

Three machines held a shore and four boats, on `links`. A cut killed every process of a machine and dropped what had not been synced. An operator's script gave orders without a pause, under `two-people on`:
119 holds, 117 caps on deliveries, and 122 releases, each of which a second token approved, by turns as a stage and as a plan. Shore lost its power 17 times and each boat 16 times, mostly all at once.

After each cut, each station first started with no network, so that only its own disk could tell it anything. We held its `status` to what had been confirmed before the cut.

| What must have survived | Checks | Failed | Failed with `fsync` disabled |
|---|--:|--:|--:|
| Shore: the last hold | 17 | 0 | 1 of 2 |
| Shore: the last order about the air | 17 | 0 | 0 of 2 |
| Shore: the rule of two people | 17 | 0 | 0 of 2 |
| Shore: the last approval | 17 | 0 | 2 of 2 |
| Shore: the newest audit entries that it had shown | 17 | 0 | 1 of 2 |
| Shore: every version that `history` had shown a boat running | 17 | 0 | 2 of 2 |
| A boat: the last hold that it had confirmed, or logged | 32 | 0 | 4 of 4 |
| A boat: the last order about the air that it had confirmed, or logged | 64 | 0 | 8 of 8 |
| A boat: a checkpoint in both places, as new as the last that shore knew a boat to hold | 64 | 0 | 8 of 8 |

No shore took itself for a restored one. At the end, the history had a true span for each of the 251 loads that the detectors had noted, and no span was `lost`.

The last column is a control on 8ca3d8cd, with two cuts and a preloaded library that made `fsync` do nothing. Two of the checks did not fail there, so we have not seen that they can.
A rehearsal on that commit, with four cuts that were checked, lost nothing either. Its check of approvals first failed three times, because it looked for a word that the audit entry of an approved stage
does not have. It now looks for the approver.

These machines save every earlier rename and new file at any `fsync`, so a missing sync of a folder could pass. The cuts fell at set or random times, and were not aimed at a write.
