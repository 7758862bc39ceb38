# I9: a shore that had restarted promoted a sick release with no scores to compare

**How it showed.** In an independent check of [I6](I6-promoted-as-a-storm-clears.md). The canaries' baselines were a storm's, so only the comparison of scores held their stage. Shore restarted, heard the canaries first, and signed 100%.

**Cause.** After a restart shore waited to hear the staged boats again, and not the others. With no other scores, the canaries' were not lower.

**Fix.** The same wait also lasts until nine of the other boats have been heard, or half of them.

**Test.** `nor_while_a_shore_that_has_restarted_has_no_scores_to_compare_with`.

**An independent check** saw that test fail without the fix. With eight, nine or all of the others heard in the first minute, the stage was held. But if their reports had no score, as just after a start, that wait ended and the release went to every boat.

**Cost.** A promotion after a restart can come up to four minutes later.

**Still open.** If no other boat is heard in those four minutes, the stage passes on the canaries' word, as it does in what is left of I6.
