# I7: a sick release was promoted in the moment that a storm began

**How it showed.** In the same weather as [I6](I6-promoted-as-a-storm-clears.md). A stage was held because its canaries scored less than the others. A storm began, and seconds later the release went to every boat. Shore alerted only afterwards.

**Cause.** The other boats' alarms brought their new scores at once, and the canaries' were still from before the storm. One look at which they were no lower was enough.

**Fix.** I6's wait also runs from when the other boats are first in a storm.

**Test.** `nor_in_the_moment_that_one_returns`.

**Cost.** Two minutes in that case.

**Still open.** If the scores meet for a moment and no storm has just begun by the others' alarms, the stage still passes: 2 sick releases in 12,000 in that weather, both with an alert afterwards. Waiting two minutes after any look at which the staged boats scored less stopped both.
But it held 4 to 7 good releases in 1,000 for good among 12 boats that differ, where none had been, and so was not kept. `nor_after_one_minute_of_scores_as_good_as_the_others` is expected to fail.
