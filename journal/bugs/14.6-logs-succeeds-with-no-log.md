# 14.6: `logs` exits with 0 and no log

**Seen.** By an independent check of the operator's tools, for a boat that was revoked during the wait.

**Cause.** The command looked only at the boats that were still listed.

**Fix.** It accounts for every boat that it asked. Whether a saved log is the new one still goes by its age on shore's
clock.

**Test.** `a_hold_or_a_log_that_shore_stops_asking_for_is_not_thereby_answered`.

**Cost.** None.
