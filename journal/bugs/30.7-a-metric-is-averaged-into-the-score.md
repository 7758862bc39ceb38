# Another metric is averaged into the score

**Found by** an independent check of sizes and limits, on real daemons.

**How it showed.** `health` printed the score and 1,000 figures called `class_N_tp`. A release that lowered the score from 0.90 to
0.60 reached every boat, and the audit log gave a score of 1.000 that no boat had printed. With other figures, a good release was recalled.

**Cause.** A boat filed its samples under the two-byte tag that reports use. `class_939_tp` has the tag of `score`, so both went
into one series. With 1,000 names that befalls each watched metric one time in 65.

**Fix.** Samples are kept by name, and a tag stands only for a watched name. The levels that a boat saves of a version that it
leaves are still filed by tag, so two unwatched names that share one are both left out. Shore refuses a stage that would watch two
names with one tag, on its own or beside a version in use. The check is made when a stage is drawn, so no stored stage becomes invalid.

**Tests.** `a_metric_with_the_tag_of_the_score_is_no_part_of_it` in `verdict`, and `no_stage_watches_two_metrics_with_one_tag` in `parts`.

**Cost.** A boat keeps up to 256 names of at most 32 bytes. A longer name is not kept, since no stage can name it.
