# Z27: a start that finds an old, rolled-back fallback stops a sound detector

**Seen.** By an independent check, in run 7209 of the outside check. A boat had run version 8 for 20 s when its old fallback, version 4, was rolled back. Its daemon was killed 7 s later.
The next start ran `stop`, and loaded version 8 again 0.6 s after. That disk was then put back three times, and each start did the same, for up to 3 s.

**Cause.** A move to version 9 had passed `check`, and was [waiting before its swap](A13-doubt-without-its-cause.md). No version is cleared away in mid-change, so version 4 stayed on the disk.
A start takes any rolled-back version that is still installed for a revert that was cut short, and runs `stop` at once. [N4's rule](N4-a-needless-stop.md), for versions older than the fallback, is not applied there.

**Fix.** Versions are cleared away while a swap waits, as they already were during `check`. Neither has touched `current`.

**Test.** `a_boat_that_has_just_started_asks_first::even_if_it_came_while_a_swap_waited`.

**Cost.** None that we found.

**An independent check** rolled back the fallback, the running version or the next, at 30 moments each while a swap waited, and restarted the boat on the bench. It never stopped the detector at that start, and always ended on the right version.

**Still seen.** A daemon that was killed after it had saved the rollback, and before the folder had gone. A boat that fell back to that version on a data disk that took no writes leaves the same records,
and its detector does have the model. But that boat has also noted since when ([Z18](Z18-a-restart-begins-the-wait-again.md)).

**Second fix.** If `current` leads to the fallback, and every rolled-back version is older, a start does not run `stop` at once. It loads the fallback, and `stop` is due 20 s after the earliest note.
If neither place takes a note, it comes at once, as before.

**Its tests.** `or_if_the_daemon_ended_before_the_fallback_was_cleared_away`, which was expected to fail. On real daemons, `an_old_fallback_that_is_rolled_back_stops_no_detector_at_a_start`, and the next for a detector that loads nothing.

**Its cost.** A detector that does have the older version keeps it until the load or the deadline, where it lost it at the start. If both places refused the earlier run's note and take this one's, the deadline counts from this start, as for Z18.
No format changed.

**What no design can avoid.** A daemon may be killed just after `activate` or `stop` has succeeded, and before it has noted that. The next start finds what it would if the command had hung, so it must run `stop` when the time is up.
The detector may have the model for all that it can know, which is what the promise asks.

**An independent check** (V39) had a boat fall back on a read-only data folder, hear the rollback of that fallback, and be killed every 5 to 14 s. On the bench, 336 such stories had the model off within 26 s.
The simulator kept no note over a kill, so there 5 stories of 400 stayed on it for 31 to 75 s. It now keeps one, and `nor_its_stop_if_the_version_looks_like_an_old_fallback` fails without it.

**The second fix was attacked** on the bench, with a detector that really had the older version: 336 mixes of restarts, a stuck `current`, hung writes and failing commands. It was off within 26 s in all.
