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

**A gap in the fix.** An independent check found that it took the first word of `front: 29.9 fps, score: 0.2` for the name of a metric, so
`rear` hid `front` where 0.4.0 had refused. A word now names a subject if its number has a unit, if it is in a heading, or if an earlier line of the same shape has another word in its place.
`a_name_that_a_number_follows_still_names_a_subject` shows that.

**Numbered parts.** `score=0.2 lens=1` and then `score=0.97 lens=2` gave 0.97, since each line was judged alone, and alone `lens=2` is a metric.
A first pass over the output now finds the names that number lines of one form, from 0 or 1 with no gap, and those name parts.
See [976](../976-parts-come-in-families.md). The tests are `a_numbered_part_of_an_unknown_kind_is_known_after_its_score` and
`a_count_or_a_measurement_numbers_no_parts`.

**Left, and why no reader can end it.** `score=0.2 lens=3` and then `score=0.97 lens=7` give 0.97. The manual lets an owner choose any name for a
metric, and lets log lines come first. So `score=0.2 x=3` and then `score=0.97 x=7` must give 0.97 if `x` is a backlog, and must be refused if it is
a lens, and the bytes are the same. `parts_of_an_unknown_kind_are_known_if_their_numbers_have_gaps` is expected to fail.
