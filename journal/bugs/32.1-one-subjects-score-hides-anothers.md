# One camera's or class's score hides another's

**Found by** independent checks of suspected faults and of large inputs.

**How it showed.** `health` printed `front score=0.2` and then `rear score=0.97`. Eight boats reported 0.97, and the release
reached them all. With a line of JSON for each of 40 classes, of which the last 16 scored 1, shore showed 1.000 for a model
whose score was 0.2.

**Cause.** A later score replaced an earlier one unless some rule recognised it as a part's. Text and JSON had different
rules, and those for JSON compared only the last 16 objects.

**Fix.** One rule for every form and every metric: differing readings of differing subjects are refused, and so is a part's
reading if the start of the output was lost. See [870](../870-whose-score-it-is.md).

**Test.** `differing_scores_of_differing_subjects_are_refused`, `one_subjects_metric_does_not_hide_anothers`,
`a_parts_score_is_refused_if_the_start_of_the_output_is_lost` and `the_manuals_forms_are_read_after_any_log`.

**Cost.** A boat that prints `warm-up score=0.5` and then `final score=0.93` loses its score, and must drop the word `final`.
