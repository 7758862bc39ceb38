# 1.12: a restart before a load is confirmed makes a boat step back

This is a limit. [1.100](1.100-three-crashes-in-a-revert.md) and [1.101](1.101-current-on-a-read-only-disk.md) were once listed here too.

**Found by** the swarm.

**Seen.** The detector had loaded a new version, and the daemon was killed before it heard so. The next daemon loaded the older version first. On seed 3700000150, a daemon that was frozen for 67 s at that moment, during the revert of the older version, fell to the one before that.

**Why no boat can do better.** Take one boat that lost its power during `activate`, and one that the new version took down, or whose `activate` it hung. Neither daemon has had an answer, so their disks are the same. Promise 3 has the second start on its last-known-good, so the first does too. Both then try the new version again.

**What was tried.** Going on with the move passed the test below, and broke that promise. See [320](../320-fixes-that-cost-more-than-their-bugs.md).

**Expected to fail.** `a_restart_before_a_load_is_confirmed_costs_no_step_back` and `a_pause_in_a_revert_before_a_newer_load_is_confirmed_costs_no_step_back`.
