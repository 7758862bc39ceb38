# What the later fixes cost the main job

We repeated the measurement of [entry 301](301-what-the-fixes-cost-the-main-job.md) with 57c42d66 and 7a3d9c65, alternately and three times each. Each run played three fresh seeds on each radio.

| Seed | Channel, before | After | Links, before | After |
|---|--:|--:|--:|--:|
| 84620311 | 821.0 | 813.7 | 308.5 | 310.2 |
| 84620312 | 801.2 | 832.8 | 306.3 | 311.0 |
| 84620313 | 813.2 | 826.4 | 311.0 | 311.1 |
| 84620321 | 829.2 | 799.7 | 308.2 | 306.7 |
| 84620322 | 805.6 | 807.0 | 308.0 | 306.2 |
| 84620323 | 808.5 | 809.8 | 308.3 | 304.0 |
| 84620331 | 801.6 | 814.8 | 306.6 | 308.7 |
| 84620332 | 795.8 | 828.1 | 311.3 | 306.8 |
| 84620333 | 814.1 | 812.4 | 305.3 | 305.0 |
| Mean | 810.0 | 816.1 | 308.2 | 307.7 |

Six seeds on the channel were slower, by up to 32 s, and three were faster, by up to 30 s. So the difference of the means is within the noise, but a cost of about 1% cannot be ruled out.
A publish is answered a little later than before, which changes the frames that each seed loses.

The lab called every run on the channel failed, with both commits. The command stages only 3%, where the scenario expects every boat to run the release. We did not keep the counts of violations.
The fixes that came after 7a3d9c65 were not measured, and none of them touches the transfer.
