# J1: a boat that drew the number of an earlier start was not heard

**How it showed.** It was a suspicion, from reading. A start's number has 16 bits, and shore remembers 16 starts of each boat. If a boat drew one of those again, its reports passed for repeats until their serial numbers had caught up, which can take days.
That is one restart in 4,000, for a boat that has had so many.

**Fix.** A repeat cannot name a later missing-report list than the start has named before. A report that does so, with a serial number that is not new, is of a new start.

**Test.** `a_boat_that_draws_the_number_of_an_earlier_start_is_still_heard`.

**Cost.** A rotation begins the lists' numbers again, and an old report could then be replayed as a new one. So the rule is not used for starts that were heard before a rotation, until shore restarts or has forgotten them.
Since [J3](J3-a-report-from-before-a-rotation.md), that is so only after a thief has used the numbers up. Nor is it used at a shore that lacks the rollout key.

**An independent check** replayed reports around a second shore's lists, and broke it: [I4](I4-a-replay-passes-for-a-new-start.md).
