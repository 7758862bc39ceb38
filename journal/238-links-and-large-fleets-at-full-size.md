# Links and large fleets, at full size

These are all the runs on release builds of 59175bbd, with seeds that nothing was tuned on. Every simulation finished, and none broke a promise. Times are seconds until the last boat holds 45 MB.
The machine's 32 cores were overloaded with other work. That cannot change a simulation's result, but it does affect the costs and the real daemons' times.

## 1,000 boats on links

Each run is `driftnet-lab sim scenarios/kestrel-links.toml --threads 1`. All but the first row have a 50 MB model, as in `bench/links.py`. A drawn fleet comes from `driftnet-lab fleet KIND`, with the run's seed.

| Fleet | Seed | Last boat | Median boat | Exit code | Core seconds |
|---|--:|--:|--:|--:|--:|
| The archipelago | 4100001 to 3 | 308.7, 306.7, 309.4 | 296.4, 295.6, 298.7 | 0 | 533, 548, 532 |
| At 20 Mbps | 4100001 to 3 | 44.8, 43.4, 43.7 | 42.1, 40.9, 39.7 | 0 | 345, 310, 311 |
| At 100 Mbps | 4100001 to 3 | 20.1, 20.6, 20.4 | 17.5, 18.7, 18.1 | 0 | 275, 265, 271 |
| Crowd | 4100011 | 370.4 | 362.7 | **1** | 684 |
| Marina | 4100012 | 296.6 | 291.4 | 0 | 506 |
| Outposts | 4100013 | 325.0 | 314.4 | 0 | 527 |
| Waterways | 4100014 | 319.2 | 291.0 | 0 | 482 |
| Survey | 4100015 | 300.4 | 292.6 | 0 | 452 |
| Convoys | 4100016 | 386.0 | 314.3 | **1** | 499 |
| Harbours | 4100017 | 299.4 | 291.6 | 0 | 538 |
| Patrols | 4100018 | 304.1 | 292.9 | 0 | 471 |
| Island | 4100019 | 306.5 | 291.0 | 0 | 556 |
| Anchorage | 4100020 | 365.3 | 294.9 | **1** | 620 |

The ten kinds have a **mean of 327 s and a worst of 386 s.** Three runs failed the scenario's expectation of 360 s, and nothing else. A run took 1.8 to 2.1 GB, and 3.1 GB with the 600 MB model.

## 10,000 boats and four shores

Each is one run of `bench/large_fleet.py`, and exited with 0. We cut the rollout's limit to 45 minutes, and it ended before that.

| | A rollout on a channel, seed 4100001 | A delivery on links, seed 4100002 | Target |
|---|--:|--:|--:|
| Last boat | 945.1 | 316.8 | 950; 400 |
| Median boat | 885.7 | 294.6 | |
| The whole rollout | 2,234 | | 2,400 |
| Reports' share of the air at a shore, in the worst minute | **4.34%** | 2.94% | 4% |
| The simulator's memory, in GB | 14.6 | 12.0 | 16 |
| Its core seconds | 4,883 | 6,072 | |
| Its elapsed minutes, at idle priority | 54, on four threads | 82, on three | 10, on 32 cores |

These runs do not test the target of ten minutes.

## Real daemons

`bench/race.py` sent 9 MB while the load average was about 300 to 780. Most programs slowed from run to run, so these figures say less than [those from a quieter machine](206-links-measured-again.md).

| | The peer | 0.1.0 | Now |
|---|--:|--:|--:|
| Five hops, against libtorrent | 90.8, 94.6, 95.0 | 77.1, 79.7, 87.6 | 62.3, 65.6, 66.6 |
| One hop, against uftp | 48.1, 48.6, 48.5 | 51.0, 50.0, 52.7 | 48.1, 49.3, 51.4 |
| One hop, configured as a channel | | 60.1, 95.2, 97.4 | 61.3, 78.8, 85.6 |

On loopback, `bench/commands.py --sizes usual --release-only` gave 361, 455 and 375 Mbps, with a disk in memory and a load average of 240. The old program was not timed beside it, nor in the simulations above.

## The misses

| What | Now | Target | Roofline | The attempts that failed |
|---|--:|--:|---|---|
| The archipelago | 308 | 280 | 239 for one link. With perfect knowledge and free talk, 261, or 281 if a chunk takes 1.2 s from order to offer | [Other policies and more feeds](203-where-the-time-goes-on-links.md) |
| Ten kinds: mean; worst | 327; 386 | 320; 380 | At least 239. The floors of these shapes were not computed | [Options for narrow places](204-narrow-places-on-links.md#what-failed) |
| 20 Mbps; 100 Mbps | 44; 20.4 | 35; 14 | 27; 9 | [Fewer receipts and wider windows](205-fast-links.md) |
| Five hops, against libtorrent's speed | 1.44 | 1.6 | 47 s, or 2.0 | [Entry 204](204-narrow-places-on-links.md#what-failed) |
| One hop | 1.6% behind uftp | Level | 47 s | [Sending ahead for losses](132-standing-feeds.md) |
| Loopback, median Mbps | 375 | 400 | Not computed here. An earlier build gave 498 to 556, so the load is the likely cause, but we did not show that | None |
| Reports' share | 4.34% | 4% | Shore paces its intake to 2.5%. Repeats, acks and lists come on top | [Spreading](156-ten-thousand-boats.md) and [pacing](210-shore-paces-its-reports.md) |

Reports passed 4% in three of the rollout's 39 minutes, all within five minutes of the delivery's end.
