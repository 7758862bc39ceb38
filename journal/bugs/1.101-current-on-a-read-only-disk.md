# 1.101: on a read-only disk, `current` cannot leave a rolled-back model

This is a limit.

**Found by** the project's own list of limits (A3).

**Seen.** A detector with no `activate_folder` is stopped, and gets no fallback. One that restarts with no `guard` runs the rolled-back model until the next `stop`.

**Why no boat can do better.** Such a detector opens the path `data/current`, and asks nobody.

1. Promise 3 has that path lead to a model after any power cut, before any program has run. So every link on the way lies on a disk. A link in memory would be gone, and a link cannot name a second choice.
2. If that disk is read-only, no link on the way can change. Only a mount could cover one, and the daemon has no privileges.

So the path leads to the rolled-back model, and all that the daemon can do is to keep stopping the detector.

**Not taken.** The daemon could run `activate` with `DRIFTNET_CURRENT` set to the fallback's folder. A command that ignores the variable exits with 0 as well, so the boat would report a revert that never happened.

**Expected to fail.** `a_boat_reverts_in_time_on_a_read_only_disk_with_a_detector_that_loads_only_current` and `or_restarts_with_no_guard_on_a_current_that_cannot_move`.
