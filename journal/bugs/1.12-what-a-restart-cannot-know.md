# 1.12: what a restarted daemon cannot know of its detector (open)

A review of the known bugs held that [a record of the detectors](../260-the-record-of-the-detectors.md) would end these. It does not. [320](../320-fixes-that-cost-more-than-their-bugs.md) has the later attempts, and [1.13](1.13-a-restart-in-a-revert-stops-the-fallback.md) the one that worked.

| What goes wrong | Why it stays | Expected to fail |
|---|---|---|
| A restart after a load, but before its confirmation, loads the older version first. | The disks look the same if the new version is what ended the daemon, and promise 3 then asks for the last-known-good. | `a_restart_before_a_load_is_confirmed_costs_no_step_back` |
| After three crashes in a revert, the fallback loads with no listening. | A daemon that never lasts through the wait would otherwise never have a model (Z33). | `a_daemon_that_keeps_crashing_in_a_revert_still_listens_before_it_loads` |
| On a read-only disk, `current` cannot leave a rolled-back model. A detector with no `activate_folder` is stopped, and one that restarts with no `guard` runs that model again. | `current` would have to lead through a link in memory. The packaged `guard`, `recover` and daemon of a boat at sea know only a link into `versions/`, and a container that mounts `data/` could not follow it. | `a_boat_reverts_in_time_on_a_read_only_disk_with_a_detector_that_loads_only_current`, `or_restarts_with_no_guard_on_a_current_that_cannot_move` |
