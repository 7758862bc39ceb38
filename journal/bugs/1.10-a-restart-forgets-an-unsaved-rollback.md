# 1.10: a restart forgot a rollback that neither place would take (fixed, but for a reboot)

**Seen.** By the swarm, and recorded in A1. A boat heard a rollback while both places refused writes. Its daemon restarted out of range, and loaded that version again.

**Cause.** The rollback lay only in the daemon's memory.

**Fix.** Until a place has it, a rollback lies in a file in `/dev/shm`, which the daemon, `guard`, `recover` and `slot` read with the second place. The file is written before the boat acts on the rollback, so a kill just after hearing it loses nothing either. The packaged unit of 0.2.0 cannot write to `/run`, and its `/tmp` ends with it.

**Test.** `a_rollback_that_neither_place_takes_outlasts_the_daemon`, with writes that fail and writes that hang. `both_places_read_only_on_a_boat_that_is_alone` is still expected to fail: the simulator has no such memory, so its restart stands for a reboot.

**Cost.** One small file in memory for each rollback, for as long as its save takes. A reboot still loses it. So may systemd's `RemoveIPC`, once no unit of that user is active; that was not tried.
