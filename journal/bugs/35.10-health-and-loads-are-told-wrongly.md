# 35.10: the history is certain of a detector whose `health` has failed, and makes up a reload

**Found by** independent checks of switching, and of a record of clients and faults.

**Seen.** Eight seconds after a detector had crashed, the history was certain that it ran. When `health` worked again, it said "loaded again", though nothing was loaded.

**Cause.** The journal used the reports' doubt, which begins after 15 seconds of silence. And shore called any repeat of a version a reload.

**Fix.** The journal doubts a detector from the first failure of `health`. A `health` that failed every other time would then fill the journal in hours, so each doubt that soon follows another lasts twice as long, up to an hour. A span is a reload only if a load began before it.

**Not taken.** Dating the doubt from the last score would take back time that the boat may already have vouched for. The manual's limit stands: a boat notices a dead detector when `health` fails.

**Tests.** `a_detector_is_doubted_from_the_first_failure_of_health_until_its_next_score`, `a_health_that_keeps_failing_now_and_then_does_not_fill_the_journal` and `no_loss_and_no_load_is_made_up`.

**Cost.** A boat whose `health` fails at least once an hour is `unsure` nearly all the time, though the span still names its version. The independent script for the first fault waited for the false `reload`, and must wait for a second `running` span instead.
