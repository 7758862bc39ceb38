# U4: a wavering canary kept shore from adding boats

**Seen.** In the swarm's story 81001777, two of five canaries were gone for good. Shore should add boats after four minutes. It alerted after 15, and added them after 38, so the story counts as late. No boat ran what it should not.

**Cause.** Shore adds boats once half of the stage has answered for four minutes on end, and a canary whose score is a whole drop under its baseline has not answered. One had a baseline of 0.984 and scores of about 0.95, so it dipped in and out.
Each dip of over 30 s began the four minutes again.

**Fix.** One or two staged boats that are in touch and have run a whole soak count towards that wait, however they score, if more than that have answered. They still do not count towards a promotion.
The limit is there so that a version or a storm that lowers most canaries is given no more boats.

**Test.** `even_if_a_third_dips_below_its_baseline_now_and_then`.

**Measured.** With 1,000 rollouts of each kind on seed 3, every row of the table with up to 100 boats is as it was, figure for figure, and so are the 12 larger ones that were played. These are of 100 boats with five canaries, two of them cut off:

| Release | Held, before | and after | Rolled back, before | and after |
|---|--:|--:|--:|--:|
| Good, σ = 0.04 | 6 | 0 | 5 | 5 |
| Drop of 0.015 | 73 | 1 | 1 | 1 |
| Drop of 0.025 | 588 | 529 | 412 | 471 |
| Drop of 0.03 | 208 | 209 | 792 | 791 |
| Drop of 0.05 | 0 | 0 | 1000 | 1000 |

**Cost.** A version that is nearly a drop worse reaches a few more boats before it is recalled or held. With no canary cut off, one drop of 0.025 in 1,000 reached every boat, with an alert, where none had.

**An independent check** saw the test fail without the fix. It played 54 rollouts with 2 to 9 canaries, up to two of them dead and up to three steadily a drop low, as was the same share of later boats. None was recalled.
None reached every boat with more than two canaries low, or with over a quarter of the live ones.
