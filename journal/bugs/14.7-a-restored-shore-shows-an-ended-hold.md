# 14.7: a restored shore shows a hold that has ended

**Seen.** By an independent check of backups.

**Cause.** Shore ignored a report that named a later order than its own.

**Fix.** Such a report ends the hold in shore's view, unless the number is ahead of shore's clock, as only a thief's can
be. The order stays in the lists, because a boat that obeyed a thief must still get it after the rotation.

**Test.** `a_restored_shore_shows_no_hold_that_the_boat_says_was_replaced`.

**Cost.** None.
