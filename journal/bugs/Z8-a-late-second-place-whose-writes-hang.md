# Z8: a second place that is late, and whose writes hang, pauses a rollout

**Seen.** By an independent check of [W4's fix](W4-a-late-read-only-second-place-pauses.md), on real daemons. The place was read just after shore's start. After 30 s shore paused the rollout, and said that it had not answered.
It did the same when the late place was another fleet's.

**Cause.** Only the answer to a save counts. `handle_remembered` has all that the place holds, and drops the notes.

**Fix.** That late read counts as the place's answer, and its notes are taken in.

**Test.** `a_late_second_place_undoes_no_order::a_late_second_place_whose_writes_hang_has_still_answered`. **Cost.** None.

**An independent check** read the fix for its edges, and found nothing. It ran only the tests that there were.
