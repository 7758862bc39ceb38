# Links, measured again

These are the figures for entries [202](202-a-manifest-in-a-swarm.md) to [205](205-fast-links.md), from development builds on 32 cores. "Before" is 6c45c0b3, and "now" is c64a787b. Both played the same seeds, from 8801 up, and nothing was tuned on those.
The real daemons were timed alternately, three times each. The commands are `bench/links.py`, `bench/race.py` and `bench/commands.py`.

| Seconds, unless it says otherwise | Before | Now | Target | Floor |
|---|--:|--:|--:|--:|
| The archipelago | 323.0, 321.7, 319.6 | 304.2 | 280 | 239 |
| Ten kinds of fleet, of 1,000 boats: mean; worst | Not run | Not finished | 320; 380 | 239 or more |
| The archipelago at 20 Mbps | 47.3, 47.3, 48.3 | 44.8, 43.7, 44.4 | 35 | 27 |
| At 100 Mbps | 25.3, 23.4, 23.9 | 20.0, 19.8, 21.8 | 14 | 9 |
| Real daemons on loopback, in Mbps | 373, 476, 425 | 512, 556, 498 | 400 | |
| 9 MB over five hops, where libtorrent took 92.5 to 94.1 | 64.8, 65.7, 66.2 | 61.8, 60.9, 60.0 | 58.3 | 47 |
| One hop, where uftp took 47.8 to 48.3 | 49.6, 48.6, 49.5 | 48.3, 48.8, 48.7 | Level | 47 |
| A whole 600 MB model over one hop; over nine, until it runs, one seed | 3,294; 4,264 | 3,293; 3,685 | 3,370; 4,044 | 3,190 |

We ran 19 simulations of 1,000 boats at once, with a limit of seven minutes, and the 13 at 2 Mbps did not end within it. The old program's nine had taken six minutes. The archipelago was then played again by itself. So **the ten kinds are still not measured at full size.**

**What it costs elsewhere:**

| | Before | Now |
|---|--:|--:|
| A rollback under load reaches the last of 100 boats, over 16 seeds: mean; worst | 1.40; 1.6 | 1.47; 1.7 |
| 9 MB to 240 boats, of which 12 are captured | 122.9, 91.5, 94.7 | 133.6, 91.8, 95.0 |

The rollback's difference is one and a half standard errors, so it may be real. A fleet with captured boats gains nothing from these changes, and one seed lost 9%.

## The misses

- **The archipelago.** [Entry 203](203-where-the-time-goes-on-links.md) accounts for its time. Even with perfect knowledge and free talk it takes 261 s, and 281 if a chunk takes 1.2 s from order to offer.
- **Fast radios** gained 7 and 15%, about what the quicker manifest alone should give. The small fleets of the harness had gained 15 and 24% without it, and we do not know why that did not carry over. The harness has no disk and no
  encoding, and the archipelago is deeper, so the first thing to try is the harness on the archipelago itself.
- **Five hops** are at 1.53 times libtorrent's speed, for 1.42. In the harness shore is done after 49 s, and the rest is the backlog that boats need before they can feed each other.
- **One hop** is 1.5% behind uftp, for 3%.

## Shore's forecast

A boat's clock for a delivery starts when it has the manifest. That is now long before its first chunks, so shore took the wait for a slow pace, and its forecast on the bay was up to 43% too late.
We recorded 75 deliveries on new seeds and fitted the five constants again. On the drawn fleets among them, a delivery's worst error fell from 22% to about 16% on average. The price is that a lone, nearly deaf boat is
now forecast about 7% too early, where it was 1%.

## The commands

`bench/commands.py` had left out `label`, `certify`, `new-track` and `token`, which it now times. `fit` is timed by `bench/fitting`, and `logs` by neither.
At ten times the usual size, `enrol` of 9,000 boats is slowest, at 26 s. `new-track` with a 600 MB model takes 6 s and **752 MB of memory,** where `publish` of 450 MB takes 161. Neither is mended.
