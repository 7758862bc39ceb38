# Z18: a restart begins the wait for `stop` again

**Seen.** By an independent check of [R1's fix](R1-a-version-that-the-disk-never-knew.md), on real daemons. The data folder was put back to version 2 under a detector that ran 3. The boat heard the rollback of 3,
and its `activate` hung. The daemon was killed 15 s later, and started again. Version 3 was stopped 40 s after its rollback.

**Cause.** The deadline for a version that the disk never knew is only in memory. A start after a revert that was cut short runs `stop` at once, but this is no revert.

**Test.** Expected to fail: `a_forbidden_model_is_replaced_or_stopped::a_restart_gives_a_version_that_the_disk_never_knew_no_more_time`.
