# 33.9: a kill in a revert stopped a sound detector (partly fixed)

**Found by** the outside check, whose commonest complaint it was, and repeated at will by an independent check.

**Seen.** The daemon was killed half a second before `activate` exited with the fallback loaded. The detector was stopped at 20 seconds, and
had no model until the next start, which ran `stop` again.

**Cause.** The command died with the daemon, and the deputy knew only the deadline.

**Fix.** The load runs to its end, and its success is noted for the deputy and the next daemon. [833](../833-a-load-that-outlives-its-daemon.md) has the
design, the cost and what is left.

**Test.** `a_fallback_that_loads_as_the_daemon_dies_is_stopped_by_nobody`. `a_daemon_that_was_away_past_the_deadline_does_not_stop_the_fallback`, in which
the command is killed too, is still expected to fail.
