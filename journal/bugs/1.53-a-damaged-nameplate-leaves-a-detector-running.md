# 1.53: a damaged nameplate leaves a rolled-back detector running

**Found by** an independent check of the mesh and the boat.

**Seen.** After a bit of `boat.toml` flipped and the daemon restarted, a revert left the old detector's process running.

**Cause.** Processes are tagged with the boat's name, and the fix of 2.11 makes up another.

**Fix.** The record of the detectors lists each name that the boat has had, and a daemon ends what was left under any. A tag with no name would be simpler, but would miss what 0.2.0 has left.

**Tests.** `a_damaged_nameplate_leaves_no_detector_behind`.

**Cost.** None.
