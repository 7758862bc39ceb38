# Z18: a restart begins the wait for `stop` again

**Seen.** By an independent check of [R1's fix](R1-a-version-that-the-disk-never-knew.md), on real daemons. The data folder was put back to version 2 under a detector that ran 3. The boat heard the rollback of 3,
and its `activate` hung. The daemon was killed 15 s later, and started again. Version 3 was stopped 40 s after its rollback.

**Cause.** The deadline for a version that the disk never knew is only in memory. A start after a revert that was cut short runs `stop` at once, but this is no revert.

**Fix.** The daemon notes in `data/suspicion` when that time began, on the kernel's boot clock, and the next start goes on from there. A reboot ends it, since the detector then starts on `current`.
In the case above, version 3 is now stopped after 26 s.

**Tests.** `a_restart_gives_a_version_that_the_disk_never_knew_no_more_time` and the next, in `a_forbidden_model_is_replaced_or_stopped`. On real daemons, `restarts_do_not_put_off_that_stop`.
The recorder allows such a `stop` only if the record is 20 s old, as is a start since which no command has succeeded.

**Cost.** One small file, never synced, and a thread. A boat that was only away, hears a rollback before its first load, and whose daemon is then down for 20 s, has its detector stopped until that load succeeds.

**Not chosen.** To run `stop` at every start that finds [G1](G1-a-restart-stops-a-sound-detector.md)'s note. That would also hit a boat that was enrolled after a rotation, or that `recover` has just told.
To note that a load had begun: a daemon that is killed before each load would never stop the detector.

**Second fix.** On a data disk that was full or read-only the time could not be noted, and began again at each start. It is now noted in the second place too, and the earliest note counts.
Each place has a thread, and nothing waits for either. If both refuse the note, or neither has taken it in two seconds, there is no wait: `stop` runs at once, and the load follows.

On real daemons and real file systems, with an `activate` that hangs and a kill every ten seconds:

| Full, or read-only | Stopped before | Now |
|---|---|---|
| `data/` | Not in 60 s | After 20 s |
| Both places | Not in 60 s | At once |

**Its tests.** In `rollbacks_outlive_the_data_folder`: `even_if_the_time_cannot_be_noted` and the three after it. The recorder allows the early `stop` only while both places have such a fault.

**Its cost.** Two more threads. A boat that can write to neither place, and hears before its first load of a rollback or a rotation that its data folder lacks, has its detector stopped until that load succeeds,
though the model may be sound. Since it cannot save the record, that can recur at each start.

**An independent check** saw three of the tests fail when the time that had gone was ignored. With a rollback that neither log would take, each restart still began the wait again: [V12](V12-an-unsaved-rollback-begins-the-wait-again.md).
