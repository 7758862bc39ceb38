# Where links stand

These are the figures for [standing feeds](132-standing-feeds.md), on seeds that nothing was tuned on. Rows marked * ran the old and new protocols alternately, with the same seeds and the same store.
The two races ran the old program beside the new. The other old figures are from an earlier study, and include up to 7 s of syncs at shore that group commit has since removed.

| Seconds, unless it says otherwise | Before | Now | Target | Floor |
|---|--:|--:|--:|--:|
| The archipelago | 343 | 320, 323 | 280 | 239 |
| Ten shapes of 200 boats, three of each: mean; worst* | 376; 537 | 335; 512 | 320; 380 | 239 |
| The archipelago at 20 Mbps | 59 | 48 | 35 | 27 |
| At 100 Mbps* | 34 | 23 | 14 | 9 |
| 300 boats, 30 hops deep | 380 | 347 | 400 for 10,000 | 239 |
| 600 MB over one hop; over nine | 3,370 | 3,273; 3,837 | 3,370; 4,044 | 3,190 |
| Real daemons on loopback, in Mbps* | 35, 35, 35 | 610, 542, 532 | 400 | |
| 9 MB over five hops, where libtorrent took 89 to 92 | 68 to 70 | 66 to 67 | 57 | 47 |
| One hop, where uftp took 47.5 to 48.5 | 50.1 to 51.5 | 48.7 to 48.8 | level | 47 |

The 600 MB were a delta, in chunks of 96 symbols. A whole model has blocks of 730, and was not timed. Neither were the ten shapes with 1,000 boats, nor 10,000 boats.

**What it costs elsewhere,** on the cove of 30 boats, with three seeds unless only one figure is given:

| | Before | Now |
|---|---|---|
| A rollback under load reaches the last boat | 1.1 to 1.2 s | 1.1 to 1.3 s |
| 4 MB, with four boats that offer and never send | 42 s | 39 s |
| With four that ask for ever | 48 to 49 s | 45 to 48 s |
| 3 MB under a cap of 0.5, and the busiest radio | 101 s; 30% | 92 s; 36% |
| Under a cap of 0.2 | 217 s; 14% | 212 s; 15% |

## The misses

- **The archipelago.** In mid-transfer a boat receives symbols for about 86% of the time, with 4% more going to talk, which makes 239 s into 278. The manifest takes about 14 s to reach the last boat.
  The rest is the lag that builds up before boats hold different enough chunks to feed each other. So 280 needs both a start that costs nothing and today's pace.
- **The worst fleet** is a marina in which one relay seems to be the only way to two groups: it sent two copies. Its floor would then be 478 s. The next worst took 394.
- **Fast radios** lose the same share in mid-transfer, and pay the same round trips at the start.
- **Five hops** have the same causes, with 9 MB to spread them over.

Still to try: a manifest that spreads in a round trip a hop, which would also allow chunks of 16 symbols; and giving fresh chunks first to boats whose radios are idle.

Chunks grow with `rate`, from 26 symbols to 70 at 100 Mbps, to keep the manifest and the work for each chunk small. In `sim` that did not help: with 26, another seed took 21 s. Loopback was timed only with the larger chunks.
