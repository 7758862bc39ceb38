# Z27: a start that finds an old, rolled-back fallback stops a sound detector (narrowed)

**Seen.** By an independent check, in run 7209 of the outside check. A boat had run version 8 for 20 s when its old fallback, version 4, was rolled back. Its daemon was killed 7 s later.
The next start ran `stop`, and loaded version 8 again 0.6 s after. That disk was then put back three times, and each start did the same, for up to 3 s.

**Cause.** A move to version 9 had passed `check`, and was [waiting before its swap](A13-doubt-without-its-cause.md). No version is cleared away in mid-change, so version 4 stayed on the disk.
A start takes any rolled-back version that is still installed for a revert that was cut short, and runs `stop` at once. [N4's rule](N4-a-needless-stop.md), for versions older than the fallback, is not applied there.

**Fix.** Versions are cleared away while a swap waits, as they already were during `check`. Neither has touched `current`.

**Test.** `a_boat_that_has_just_started_asks_first::even_if_it_came_while_a_swap_waited`.

**Cost.** None that we found.

**What is left.** A daemon that is killed after it has saved the rollback, and before the folder has gone. That is a moment, or as long as a verification and a load if one is under way. No wrong model runs.
The test after that one shows it, and is expected to fail.

**Not chosen.** N4's rule at a start. A boat that fell back to that older version on a disk that took no marks leaves the same disk, and its detector does have the rolled-back model. Each start would give that model its time again, as in [Z18](Z18-a-restart-begins-the-wait-again.md).

**An independent check** rolled back the fallback, the running version or the next, at 30 moments each while a swap waited, and restarted the boat on the bench. It never stopped the detector at that start, and always ended on the right version.

**Why the rest stays.** Take two boats that have run versions 2 and 3, and are killed just after the rollback of 2 has reached the second place.
One runs 3. The other fell back to 2 when 3 could not be read, on a data disk that took no writes. Both now have the same bytes in the data folder, and the same rollback in the second place.
The second has a rolled-back model with an unknown time left, so it must stop it, and the first cannot tell that it is not the second. A note that the detector lacks the version could tell them apart only if it were saved in the same write as
the rollback, in both places. That is a new format of each, to save one reload after a kill at that moment. It was not built.
