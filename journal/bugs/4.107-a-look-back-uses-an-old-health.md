# 4.107: a look back judges the model by an outdated `health`

**Found by** an independent check of boats and upgrades.

**Seen.** The `health` in a boat's own file no longer worked. A look back ran it, and the boat stepped back from a good model, or loaded it again.

**Cause.** Only a trial's samples were excused. And the test for stepping back took a sample that was excused, or never taken, for one that had failed.

**Fix.** A look back takes no samples, and that test ignores a sample that was not taken. With only the first change, the boat still stepped back.

**Tests.** `a_look_back_does_not_judge_the_model_by_an_older_health` and `a_sample_that_was_not_taken_does_not_end_a_test`.

**Cost.** A detector that dies during a look back is noticed only afterwards.
