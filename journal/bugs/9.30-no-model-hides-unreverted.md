# 9.30: a boat that last had no model is never notified as unreverted

**Found by** an independent check of clients.

**Seen.** A stopped boat sailed out of range, and there loaded a version that was then rolled back. `status` listed it, but the only notification was the earlier "Running no model".

**Cause.** The notifier gave each boat one trouble. The first that applied hid the others, even once it had been told.

**Fix.** What a boat reports and how long it has been listed are judged apart. So a failed `stop` hides nothing either.

**Test.** `no_trouble_that_was_told_hides_that_a_boat_has_not_reverted`.

**Cost.** A boat whose `stop` goes on failing for 15 minutes is told of a second time, as `unreverted`.
