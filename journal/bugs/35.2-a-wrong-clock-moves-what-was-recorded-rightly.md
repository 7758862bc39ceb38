# 35.2: a brief wrong clock moves times that were recorded rightly

**Found by** an independent check of the API.

**Seen.** Shore's clock was a minute fast while a boat said that nothing had changed. Every entry of that boot then lay a minute late, for good.

**Cause.** The ranges were widened to cover both readings, and the next line narrowed them again from the latest one.

**Fix.** A range that shore has measured is never narrowed by another, in the file or in an answer. It only grows, where a later reading disputes it. Entries with no earliest time are still placed by their neighbours. Runs are now ordered by their links and uptimes before any clock, since a clock that was set back between two boots made a whole chain look broken.

**Not taken.** Widening last would mend the case. But a clock that is wrong by less than a range's width disputes nothing, and would still cut the truth off that range.

**Test.** `a_time_that_was_recorded_rightly_stays_right_whatever_the_clock_does_later`, with errors from 3 seconds to hours.

**Cost.** An entry whose piece lay long in a relay keeps its wide range.
