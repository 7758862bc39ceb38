# What the third series of fixes cost the main job

We repeated the measurement of [entry 335](335-what-the-later-fixes-cost.md) with f7173dfe and 24ea5b53, alternately and three times each. Each run played three fresh seeds on each radio:

```sh
driftnet-lab sim scenarios/kestrel-links.toml --seed SEED --set fleet.model=50MB
driftnet-lab sim scenarios/kestrel-channel.toml --seed SEED --set fleet.model=60MB --set event.1.percent=3
```

The table has the simulated seconds until the last of 1,000 boats held the 45 MB.

| Seed | Channel, before | After | Links, before | After |
|---|--:|--:|--:|--:|
| 91537201 | 825.7 | 792.2 | 307.0 | 307.3 |
| 91537202 | 797.9 | 806.8 | 306.8 | 306.8 |
| 91537203 | 819.4 | 814.7 | 307.8 | 307.8 |
| 91537204 | 818.5 | 799.7 | 304.9 | 307.0 |
| 91537205 | 811.4 | 818.3 | 308.9 | 308.8 |
| 91537206 | 805.0 | 815.5 | 308.8 | 308.4 |
| 91537207 | 801.5 | 803.6 | 305.9 | 305.6 |
| 91537208 | 813.0 | 807.5 | 309.6 | 309.6 |
| 91537209 | 804.9 | 804.8 | 305.6 | 305.6 |
| Mean | 810.8 | 807.0 | 307.3 | 307.4 |

Four seeds on the channel were slower, by up to 10.5 s, and five were faster, by up to 33.5 s. On links, two were slower, by up to 2.1 s, three were faster, by up to 0.4 s, and four took the same time.
So both differences of the means are within the noise. We see no cost, and claim no gain. Each commit ran its own simulator.

All 36 simulations delivered the release to every boat, and each counted 0 violations. Those on links passed. The lab called every one on the channel failed, with both commits and for one reason: the command stages only 3%, so 30 boats run the release, where the scenario expects all to.

The runs took 171, 152 and 151 s of wall time before, and 160, 153 and 152 s after.
The fixes that came after 24ea5b53 were not measured. One of them touches the transfer: it changes the pace of a lone pull under a cap.
