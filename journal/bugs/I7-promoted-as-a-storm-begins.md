# I7: a sick release was promoted in the moment that a storm began

**How it showed.** In the same weather as [I6](I6-promoted-as-a-storm-clears.md). A stage was held because its canaries scored less than the others. A storm began, and seconds later the release went to every boat. Shore alerted only afterwards.

**Cause.** The other boats' alarms brought their new scores at once, and the canaries' were still from before the storm. One look at which they were no lower was enough.

**Fix.** I6's wait also runs from when the other boats are first in a storm, and from when the staged boats last scored less.

**Tests.** `nor_in_the_moment_that_one_returns`, `nor_after_one_minute_of_scores_as_good_as_the_others`.

**Cost.** Two minutes in those cases.
