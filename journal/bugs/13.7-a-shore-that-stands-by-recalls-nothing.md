# 13.7: a thief's shore makes the true one stop judging

**Found by** the project's own review of threats.

**Seen.** Beside a second shore that led, the true one left a sick version running.

**Cause.** A shore that stood by took no reports, and judged nothing.

**Fix.** It [goes on judging what it has staged](../305-a-shore-answers-for-what-it-staged.md). That entry says what is left.

**Tests.** `a_thief_of_the_rollout_key_holds_up_no_recall`. The test that such a shore takes no report is kept for one that has staged nothing.

**Cost.** The two shores split the reports.
