# A stage that its fallen boats hold gets a second opinion

`a_sickness_on_one_kind_of_hardware_is_recalled_before_the_last_stage` failed after [entry 270](270-healthy-is-shown.md).
A release took every fifth boat of 120 from 0.95 to 0.60. Three of 24 staged boats had fallen, so the stage could not
pass, and it had used its three extra draws. Each good toss speaks for a release, so the lots gave odds of only 2 to 1.
Version 0.2.0 got its recall by passing such a stage, and harming more boats.

| Option | Why, or why not |
|---|---|
| Pass the stage | That is the bug that entry 270 mends. |
| More extra draws | A stage never grows into the next, so only five boats were left. On the other radio the lots needed 46 boats. It was not built. |
| The plain rule as it is | It compares with 32 other boats, which is too few for three falls to be more than chance. It was not built. |
| The plain rule on the boats that the lots accuse, against up to 128 others | Chosen. The story is recalled with 12 boats staged. |

It applies only after an extra draw, to falls of a metric that are beyond noise, and while fewer than three unstaged boats
are down. More boats must have fallen than the 1.5% of the fleet that may be captured.

`driftnet-lab verdicts --random --seed 2`, with 1,000 stories of each kind, before and after:

| Boats | 30 | 100 |
|---|---|---|
| Good, and recalled | 2, 2 | 17, 17 |
| Sick, and missed | 161, 161 | 55, 53 |
| Sick, and needs a person | 74, 73 | 21, 11 |

**Cost.** Shore asks up to 128 more boats for reports during such a doubt. In a fleet of about a hundred, three captured
boats that are all drawn into a small stage can recall a good release. Two cannot.

**What is left.** Three falls among 24 staged boats of 120 are still too few. That stage is held, with an alert.
