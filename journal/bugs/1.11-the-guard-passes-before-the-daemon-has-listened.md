# 1.11: the guard passed a version before the daemon had listened

**Seen.** By the outside check, and recorded in A1. With both places lost, a detector that started by itself ran a rolled-back version, even beside shore.

**Cause.** `guard` and `recover` have no radio, and took the disks' word.

**Fix.** `guard` refuses any version but the factory's while a daemon that has just started is comparing records. That daemon then starts the detector itself.

**Not taken.** With no daemon at all, the guard still takes the disks' word. To refuse then would leave a boat whose daemon cannot start without a model for good, and the manual's `detector-at-boot` unit relies on that answer.

**What is left is a limit.** It needs both places lost, and a detector that starts with no daemon. Those disks are the same as those of a boat that never heard of the rollback, and only the daemon hears the radio. So `guard` can only wait for a daemon, and promise 3 demands that the wait ends. The manual's unit waits up to 150 s.

**Test.** `the_guard_passes_no_version_while_the_daemon_listens_for_missed_rollbacks`. `recover_heeds_a_station_in_range_if_both_places_are_lost` is still expected to fail.

**Cost.** A detector that crashes in a daemon's first seconds stays off for those seconds.
