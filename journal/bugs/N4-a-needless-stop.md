# N4: a daemon that had just started stopped a detector on a sound, live version

**How it showed.** An independent check saw it, after [N1's fix](N1-revert-at-a-start.md), which brought it. The detector was off for about 5 s.

**Cause.** At a start the detector may have any version that ever loaded. So an old one that proved corrupt or rolled back began a revert, and that ran `stop` if the records took 3 s to agree.

**Fix.** That early `stop` is only for a forbidden version that is no older than the fallback. An older one keeps the usual deadline, long before which the fallback has loaded.

**Test.** `the_rollback_of_a_version_that_it_has_left_stops_no_detector`.

**Cost.** If the detector does have that older version, it keeps it for up to 6 s longer, and still well within the 30 s.

**An independent check** restarted a boat beside a station that never agreed. With an older version rolled back or corrupt, nothing was stopped. With the running one rolled back, `stop` came at 3 s and the fallback at 8 s.
