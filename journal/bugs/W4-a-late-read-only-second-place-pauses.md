# W4: a second place that is late and takes no writes pauses a rollout (open)

**Seen.** By an independent check, on real daemons. The second place refused writes, and was read just after shore's start. After 30 s shore paused the rollout, and said that the place had not answered.

**Cause.** It counts as read only once a save succeeds or finds something new. A save that reads it, finds nothing new and cannot write is taken for one that could not read.

**Why it is open.** It errs on the safe side. A mend needs the save's answer to say whether it read, and has not been tried.

**Test.** `a_late_second_place_undoes_no_order::a_late_second_place_that_takes_no_writes_has_still_answered` is expected to fail.

**Meanwhile.** Resume the rollout, and see to the second place.
