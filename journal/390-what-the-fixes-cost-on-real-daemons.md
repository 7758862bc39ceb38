# What the fixes cost on real daemons

[Entry 363](363-what-the-third-fixes-cost.md) timed the main job in the simulator. Here we played it on 1,000 real daemons, on links, with c835775c (before) and 44f30ae5 (after), alternately and three times each.
Each commit ran its own rig and its own daemon, on an otherwise idle virtual machine with 32 cores and 128 GiB. Both played the same three fresh seeds:

```sh
cargo build --release --package driftnet-lab
cargo build --release --package driftnet
target/release/driftnet-lab rig scenarios/kestrel-links.toml --seed SEED --data /dev/shm/fleet --report report.json \
    --set fleet.model=46MB --set warm_up=30s --set settled_for=1s --set limit=7m
```

These are the settings of `bench/daemons.py`, with a shorter `limit` that no run reached. That script's default scenario stages only 3%. This one stages every boat, and the machine's memory in use peaked at 117 GB. Empty the data folder between runs.

The table has every run, in the order played. "Last boat" is the time until the last of 1,000 boats held the 45 MB. CPU is the median boat's. "Withheld" is the time that the machine's host kept from its cores.

| Seed | Commit | Last boat, s | Median boat, s | Violations | Peak memory: median boat; worst, MB | CPU, s | Lag at p99, ms | Withheld, core seconds |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 96420101 | Before | 315.8 | 303.4 | 0 | 32.1; 34.8 | 6.69 | 1.2 | 78 |
| | After | 320.5 | 311.8 | 0 | 34.2; 36.5 | 6.87 | 0.6 | 62 |
| 96420102 | Before | 309.4 | 298.2 | 0 | 32.1; 35.3 | 6.44 | 0.4 | 11 |
| | After | 313.4 | 298.8 | 0 | 34.2; 36.7 | 6.74 | 0.3 | 5 |
| 96420103 | Before | 312.8 | 301.6 | 0 | 32.1; 34.9 | 6.46 | 0.5 | 29 |
| | After | 312.3 | 298.4 | 0 | 34.2; 36.7 | 6.65 | 0.4 | 14 |

All six runs passed: every boat held the release within the scenario's 360 s, and then ran it.

**We cannot tell the last boat's times apart.** The median was 312.8 s before and 313.4 s after, and the mean 312.7 s and 315.4 s. Two seeds were slower, by 4.7 and 4.0 s, and one was faster, by 0.4 s.
The older commit's own runs differ by 6.4 s, which is more than any of those. But the slowest run of all was the newer commit's, and three pairs cannot rule out a cost of 1 or 2%.

**Memory is worse, by 2.1 MB a boat,** or 7%, on every seed. **The median boat also used 3 to 5% more CPU** in each pair, which is 0.2 to 0.3 s over the whole run, though the two commits' ranges overlap.
We did not find out which changes cause either.

## What this does not show

- The commits are 528 apart, so the figures are those of all the changes between them, the rig's included.
- The cores were 80 to 81% busy over a whole run, and the median boat waited 97 to 124 s for one. Boats with a computer each would not wait for one another.
- The boats' data was in memory, so no disk was measured. The model had 46 MB in place of 600 MB. The channel was not played.
