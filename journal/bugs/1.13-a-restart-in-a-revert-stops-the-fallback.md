# 1.13: a restart in a revert stops a sound fallback

**Found by** the outside check.

**Seen.** A daemon was killed as the fallback loaded. The next ran `stop` at once, and then loaded the same model.

**Cause.** It took the revert's time for spent. The note of the deadline had the answer, but was read only after that `stop`.

**Fix.** A start in mid-revert reads the note first, and keeps the true deadline. With no note, or a place that is slow, it stops at once as before, and notes the time as spent for the next run.

**Tests.** `such_a_restart_in_a_revert_costs_no_stop_of_the_fallback`, which was an expected failure.

**Cost.** Such a start takes up to 0.2 s longer, and the rolled-back model may run until the fallback has loaded, within the 30 s.

**What is left is a limit.** A daemon that was away past the deadline still stops the detector, unless [its predecessor's load has left a note](33.9-the-deputy-stops-a-sound-detector.md). Its predecessor's `activate` may have been killed just before it took effect, or just after, and the disks are the same either way. In the first case the rolled-back model is running late already. `a_daemon_that_was_away_past_the_deadline_does_not_stop_the_fallback` is expected to fail.
