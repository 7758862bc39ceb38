# What the fixes cost the main job

Hellos can now carry a summary of rollbacks, and a boat verifies its model once more after each load. We wanted to know whether any fix had slowed the main job. None had.

We built c835775c and 032e2ba4 for release, and ran them alternately, three times each, on an idle computer with 32 cores. Each run played seven fresh seeds side by side:

```sh
driftnet-lab sim scenarios/kestrel-links.toml --seed SEED --set fleet.model=50MB
driftnet-lab sim scenarios/kestrel-channel.toml --seed SEED --set fleet.model=60MB --set event.1.percent=3
```

The table has the simulated seconds until the last of 1,000 boats held the 45 MB. No run broke a promise.

| Seed | Channel, before | After | Links, before | After |
|---|--:|--:|--:|--:|
| 73819511 | 825.7 | 799.5 | 313.4 | 308.8 |
| 73819512 | 800.8 | 795.9 | 307.2 | 309.0 |
| 73819513 | 814.7 | 798.5 | 315.6 | 307.9 |
| 73819514 | 814.5 | 799.9 | | |
| 73819521 | 814.2 | 811.4 | 308.3 | 303.8 |
| 73819522 | 805.6 | 794.4 | 314.5 | 304.5 |
| 73819523 | 821.7 | 816.0 | 308.6 | 314.4 |
| 73819524 | 807.6 | 806.4 | | |
| 73819531 | 814.8 | 795.9 | 307.4 | 304.6 |
| 73819532 | 801.9 | 795.6 | 306.2 | 309.4 |
| 73819533 | 792.8 | 784.5 | 305.6 | 304.8 |
| 73819534 | 808.9 | 804.8 | | |
| Mean | 810.3 | 800.2 | 309.6 | 307.5 |

Three seeds on links were slower, by up to 6 s, which is within their noise. Every seed on the channel was faster. We did not trace why, and each commit ran its own simulator, so we claim no gain.
The runs took 148, 139 and 142 s of wall time before, and 141, 157 and 144 s after. The fixes that came after 032e2ba4 were not measured, and none of them touches the transfer.
