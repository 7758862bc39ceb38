# D5: one captured boat stopped a release

**Seen.** With five small frames a second, a captured boat kept a release from boats that had an honest path. It did so on the default config, with signed talk under a cap, and under plain pull.

**Cause.** Every strategy steers by what neighbours say. By default the liar claimed every round under made-up names. With signed talk, a few false symbols in a round wiped out its strikes, or a second liar excused it as a witness.
Under pull, asks under made-up names kept the provider on one chunk for ever.

**Fix.** [The floor](../../docs/internals/transfer.md#the-floor): a starved boat pleads, and holders take turns to send it whole chunks in a fixed share of the air.

**Tests.** `no_liar_stops_a_release.rs`, with the four first cases unchanged, and `none_of_the_best_attacks_stops_a_release_on_the_default_config`.

**Measured.** On three dice the four first cases take 266 to 284, 175 to 196, 744 to 1,177 and 163 to 259 s. The 19 kept attacks take 3.6 times as long as peace at worst, and 5.5 under a cap of 0.5, in two other fleets.
None of 640 fresh ones stopped 4 MB. Each row is `driftnet-lab attack --no-climb --places 10 --delta 4MB --stop-at 30`, and gives the time over that in peace. The rows with a \* have [M1](M1-false-clock-under-a-cap.md)'s whole fix.

| Seed | Boats | Liars | Cap | Attacks | Median | Worst |
|---|---|---|---|---|---|---|
| 311 | 40 | 1 | none | 150 | 1.4 | 16.1 |
| 312 | 40 | 2 | none | 90 | 1.6 | 13.6 |
| 315 | 200 | 1 | none | 40 | 1.5 | **17.2** |
| 314 | 40 | 2 | 0.8 | 80 | 1.3 | 9.3 |
| 313 | 40 | 1 | 0.5 | 80 | 1.1 | 8.7 |
| 323\* | 40 | 1 | 0.5 | 80 | 1.2 | 10.6 |
| 316 | 200 | 2 | 0.5 | 30 | 1.4 | 7.4 |
| 324\* | 40 | 2 | 0.3 | 50 | 1.4 | 9.2 |
| 317 | 40 | 1 | 0.2 | 40 | 1.2 | 5.0 |

**Cost.** None that shows in peace. `kestrel-channel` takes 819 s, for 828, with 1.38 copies on its busiest link, and the floor sends nothing. Ten drawn fleets of 200 take 839 s on average, and 840 s if no boat may plead.
`links` has no floor, and `kestrel-links` takes 343 s, for 344. A backlog paid more, until [M2](M2-the-floor-in-a-queue.md).

**Still open.** The slowdown: `the_best_attacks_stay_mended_on_the_default_config` is expected to fail.

**An independent check** broke it three times: [H1 and H2](H1-replayed-pleas.md), [H3](H3-offers-break-the-cap.md) and [H4](H4-no-floor-under-a-slow-cap.md). With no cap the floor held, in one run each, at 45% loss with two liars,
with 300 ms of latency, from 100 kbps to 20 Mbps, on disks that read 100 kB/s, and beside a false schedule. Up to four pleaders kept a cap of 0.2 at 2 Mbps.

## An attempt at the slowdown

The floor was given half of the air, for a quarter. It was also made to begin sooner: the first plea after 20 s, the holder's wait 5 s, odds of an offer that grow fourfold, and an offer from shore every time.
These are the median and the worst of six fleets of 40 with 4 MB (`attack --seed 77`), over the time in peace.

| | False claims under made-up names | A false schedule and clock |
|---|---|---|
| As it is | 3.2, 4.4 | 2.3, 2.6 |
| Half of the air | 2.7, 3.7 | 2.3, 2.6 |
| Sooner | 3.3, 4.1 | 2.3, 3.2 |
| Both | 2.6, 3.3 | 2.3, 3.0 |

Every run was still over the limit of 1.3. Neither change helped against a false schedule, and with half of the air a liar that pleads could take twice as much. So it was dropped.

**Endless pings.** Neighbours' probes were to have half of a boat's time at most. But a cap stretched the pause, and not its price, so under one a liar's pings keep a holder from answering for good. The floor still feeds its neighbours.
With eight boats, 3 MB and a cap of 0.2, that takes about 1,570 s. Stretching the price halved it, but an attack on that fix broke the cap on 11 seeds of 60, at up to 24% (V51): once the liar had used up the savings, five or six holders probed at once.
Ending a probe for a lower prober's even then left 4 of 600 over, against none before. A broken cap is worse than a slow release, so both were undone.
`so_they_do_under_a_cap` is expected to fail, and `nor_do_endless_pings_make_holders_probe_together` fails with the first of those fixes.
An independent check played that story again once they were undone. None of 120 seeds was over 15%, and 90 runs under other names or a cap of 0.3 kept the cap too.

## 500 fresh attacks

On d7884d41 with the fixes of 5e7e340a, and with the same command as above. Each row has all ten kinds of fleet to draw from, the crowd among them. Every boat with an honest path finished.
So it did under the 19 kept attacks, which took 1.8 times as long as peace at the median, and 3.4 at worst.

| Seed | Boats | Liars | Cap | Attacks | Median | Worst |
|---|---|---|---|---|---|---|
| 4101 | 40 | 1 | none | 140 | 1.2 | 4.7 |
| 4102 | 40 | 2 | none | 100 | 1.5 | 6.6 |
| 4105 | 200 | 1 | none | 30 | 1.3 | 3.9 |
| 4108 | 200 | 2 | none | 20 | 2.0 | 5.2 |
| 4103 | 40 | 1 | 0.5 | 80 | 1.1 | 6.4 |
| 4106 | 200 | 2 | 0.5 | 20 | 1.1 | 6.9 |
| 4104 | 40 | 2 | 0.3 | 70 | 1.4 | **8.2** |
| 4107 | 40 | 1 | 0.2 | 40 | 1.1 | 5.5 |
