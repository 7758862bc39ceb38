# 1.10: a restart forgot a rollback that neither place would take (fixed, but for a reboot)

**Seen.** By the swarm, and recorded in A1. A boat heard a rollback while both places refused writes. Its daemon restarted out of range, and loaded that version again.

**Cause.** The rollback lay only in the daemon's memory.

**Fix.** Until a place has it, a rollback lies in a file in `/dev/shm`, which the daemon, `guard`, `recover` and `slot` read with the second place. The file is written before the boat acts on the rollback, so a kill just after hearing it loses nothing either. The packaged unit of 0.2.0 cannot write to `/run`, and its `/tmp` ends with it.

**Test.** `a_rollback_that_neither_place_takes_outlasts_the_daemon`, with writes that fail and writes that hang. `both_places_read_only_on_a_boat_that_is_alone` is still expected to fail: the simulator has no such memory, so its restart stands for a reboot.

**Cost.** One small file in memory for each rollback, for as long as its save takes.

**The package could undo this.** Its units had `RemoveIPC=yes`, with which systemd empties `/dev/shm` of a user's files whenever that user's last unit stops, even to restart. In a container where `driftnet-recover` was not active, the file was lost with that setting, and kept without it. The setting is gone, and the package's test restarts the boat beside such a file. A boat at sea gains this only with the new package.

**A reboot is a limit.** Take one boat that heard the rollback while no disk took a write, and one that was in a fleet with no rollback. After a reboot out of range, every bit aboard the two is the same. Promise 3 has the second load the version, so the first does too. Both can be wary of a version on trial, though: see [33.6](33.6-a-read-only-disk-forgets-a-rollback.md).
