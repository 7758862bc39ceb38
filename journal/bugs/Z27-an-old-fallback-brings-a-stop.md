# Z27: a start that finds an old, rolled-back fallback stops a sound detector (open)

**Seen.** By an independent check, in run 7209 of the outside check. A boat had run version 8 for 20 s when its old fallback, version 4, was rolled back. Its daemon was killed 7 s later.
The next start ran `stop`, and loaded version 8 again 0.6 s after. That disk was then put back three times, and each start did the same, for up to 3 s.

**Cause.** A move to version 9 had passed `check`, and was [waiting before its swap](A13-doubt-without-its-cause.md). No version is cleared away in mid-change, so version 4 stayed on the disk.
A start takes any rolled-back version that is still installed for a revert that was cut short, and runs `stop` at once. [N4's rule](N4-a-needless-stop.md), for versions older than the fallback, is not applied there.

**Not fixed.** It was found after the last fix, and no fix was tried. No wrong model runs.

**Test.** `a_boat_that_has_just_started_asks_first::even_if_it_came_while_a_swap_waited` is expected to fail. The one before it has no swap that waits, and passes.
