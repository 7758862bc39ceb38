# I9: a shore that had restarted promoted a sick release with no scores to compare

**How it showed.** In an independent check of [I6](I6-promoted-as-a-storm-clears.md). The canaries' baselines were a storm's, so only the comparison of scores held their stage. Shore restarted, heard the canaries first, and signed 100%.

**Cause.** After a restart shore waited to hear the staged boats again, and not the others. With no other scores, the canaries' were not lower.

**Fix.** The same wait also lasts until nine of the other boats have been heard, or half of them.

**Test.** `nor_while_a_shore_that_has_restarted_has_no_scores_to_compare_with`.

**An independent check** saw that test fail without the fix. With eight, nine or all of the others heard in the first minute, the stage was held. But if their reports had no score, as just after a start, that wait ended and the release went to every boat.

**Cost.** A promotion after a restart can come up to four minutes later.

**The rest.** If no other boat was heard in those four minutes, the stage still passed on the canaries' word. [I6](I6-promoted-as-a-storm-clears.md#the-other-boats-go-unheard)'s wait for fresh scores has no such limit, and now holds it.
It outlasts a restart, since the audit log tells of a storm or of lower scores. The tests are `so_it_does_after_a_restart_if_the_canaries_had_scored_less` and `their_silence_after_a_storm_holds_the_stage_and_alerts_until_they_are_heard`.
An independent check found that answers without a score, from boats that had only just started, ended the wait. They do not count now: `an_answer_without_a_score_is_none`.
With no sign of a change in the weather the stage passes as before: see [I10](I10-weather-that-nobody-tells-of.md).

**A second independent check** played the answers without a score again, from nine of the other boats and from all. The sick release was held each time.
