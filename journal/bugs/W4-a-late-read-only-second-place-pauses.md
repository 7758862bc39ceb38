# W4: a second place that is late and takes no writes pauses a rollout

**Seen.** By an independent check, on real daemons. The second place refused writes, and was read just after shore's start. After 30 s shore paused the rollout, and said that the place had not answered.

**Cause.** It counts as read only once a save succeeds or finds something new. A save that reads it, finds nothing new and cannot write is taken for one that could not read.

**Fix.** The save's answer says whether it read the place. **Cost.** None.

**Test.** `a_late_second_place_undoes_no_order::a_late_second_place_that_takes_no_writes_has_still_answered`.
