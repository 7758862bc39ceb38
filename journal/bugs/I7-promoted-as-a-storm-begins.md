# I7: a sick release was promoted in the moment that a storm began

**How it showed.** In the same weather as [I6](I6-promoted-as-a-storm-clears.md). A stage was held because its canaries scored less than the others. A storm began, and seconds later the release went to every boat. Shore alerted only afterwards.

**Cause.** The other boats' alarms brought their new scores at once, and the canaries' were still from before the storm. One look at which they were no lower was enough.

**Fix.** I6's wait also runs from when the other boats are first in a storm.

**Test.** `nor_in_the_moment_that_one_returns`.

**Cost.** Two minutes in that case.

**A moment earlier.** In [weather drawn at random](B-passing-weather.md#an-independent-check), 9 drops of 0.05 in 15,000 still reached all of 12 boats, and 1 in 15,000 all of 30. The nine were traced. Each passed at a single look, while the boats' reports were of different weather.
In four a storm had begun under a minute before, and just one of the other boats had raised its alarm. So if any of them is unhealthy, a stage that was lower or close in the last minute must now pass for a minute. That leaves 4 of the 9.
The test is `nor_in_the_moment_before_that`. It costs up to 11 s in the mean among 12 boats that differ, and where boats lose power every ten minutes it holds 177 good rollouts in 1,000 for 166 among 12 boats, 16 for 12 among 30, and 473 for 445 among 100.
The table's rows of 3, 12, 30 and 100 boats were played again in full, and no other changed. Of the rest, the first 100 rollouts of each were played. One differed: with six liars, 22 were held for 20.
The same rule without the alarm left 2, but held 3 and 4 good releases in 1,000 among boats that differ, and was not kept.

**Scores that meet for a moment.** If no storm had just begun by the others' alarms, the stage still passed: 2 sick releases in 12,000 in that weather, both with an alert afterwards. Waiting two minutes after any look at which the staged boats scored less stopped both.
But it held 4 to 7 good releases in 1,000 for good among 12 boats that differ, where none had been, and so was not kept.

Those good releases were lower only because their boats differ. So the two minutes now follow only a look at which the staged boats both scored less and had gained less. `nor_after_one_minute_of_scores_as_good_as_the_others` was expected to fail, and passes.
The table's rows with boats that differ did not change. The random weather was not played again. It costs those two minutes, and at 100% nothing.

**What cannot be fixed.** Scores that meet for longer than the wait still pass. They are those of a good release whose canaries had a squall, so a rule that never passed them would hold that one for good. A longer wait only moves the limit.
`nor_after_four_minutes_of_them` is expected to fail.
