# 402. Three tests that passed by luck

Three simulated tests passed on 0.3.0 and failed once [checkpoints](400-the-fleet-is-shores-witness.md) were merged. The first
guess was that their frames, or the wait before a stage, had a cost. It was wrong. The dice had moved, and showed two old
faults and one bad test.

## A rollback stuck in a crowd on capped links

With 120 boats at 250 kbps and a cap of 0.2, only the first volley goes to all at once. The relay's frame to the boat beyond
is lost one time in five, and that boat then waits its turn among 120. An outlier, which a channel already looks for, now
gets a frame of its own with each volley and between two.

| Seeds 1 to 16 | Over 10 s | The slowest |
|---|--:|---|
| 0.3.0 | 1 | Not heard by the end, after 19 s |
| With checkpoints | 2 | The same |
| Now | 0 | 1.3 s, with 17.6% of the air at most |

`and_past_its_only_relay_on_links` plays 60 seeds. The cost is seven frames for each outlier, of four at most.
Two other ways were weighed and not built. Serving first those whose digest differs still leaves a fifth of the crowd ahead.
Answering a differing hello waits for hellos that are seconds apart.

**Left.** Where one link joins two crowds, neither end is an outlier. Made-up outliers can displace a true one. Both cases
are as slow as before.

## A dead liar's schedule came back

On seed 270 the liar died at 60 s, and most boats left its schedule at 129 s. Two had heard one more renewal, which was 10 s
later. They told shore at 139 s, and it gave up its own new schedule for a whole further lease of 80 s. A boat that rejoins now
gains only as much time as the renewal is later than its last.

The release took 614 s, and takes 531 s, where 560 are allowed. Under shifts 1 to 5 it took 385 to 415 s on 0.3.0, and 387 to
420 s with checkpoints. The rate of the fault was not measured.

A renewal that is a whole lease later counts in full. Otherwise a boat far out, to which renewals have become slower, could
be shut out for good. It may now stay out for up to three renewals.

**Left.** In the same run every later schedule kept the liar's latency of 11 ms, where the radio's is 21. A probe takes
[the cached latency](126-a-backlog-as-one-queue.md) when its pings are slower, and cannot tell busy air from a false cache.
What that costs was not measured.

**Mended since.** A probe takes the cached latency only if it heard symbols while it ran, so the lie ends with the first
schedule that begins on quiet air. A probe that waits only for senders too far off to decode now believes its own pings.
An older renewal of the dead schedule also gave a whole lease, and now gives less time than the newer one did.

## The demo's slow rollouts

The test allowed one of 16 seeds over 85 s. Such a run is one in which noise makes shore draw more boats.

| Seeds 1 to 400 | Median | Mean | 85 s or more | Sets of 16 with two or more |
|---|--:|--:|--:|--:|
| 0.3.0 | 64 s | 67.1 s | 27 | 7 of 25 |
| With checkpoints | 65 s | 67.4 s | 26 | 5 of 25 |

A roll call delayed a stage by about 0.08 s in the runs that were read. The test now allows 20 of 200 seeds, and its limits on
the median and the worst apply to all 200. That is a larger share, but both tests fail half of the time at about one slow run in
ten. It takes five times as long.

| If this share of runs is slow | 6.6%, as now | 8% | 10% | 11% | 15% | 20% |
|---|--:|--:|--:|--:|--:|--:|
| The old test fails | 29% | 37% | 49% | 54% | 72% | 86% |
| The new test fails | 2% | 12% | 44% | 62% | 98% | 100% |
