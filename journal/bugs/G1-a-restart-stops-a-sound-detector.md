# G1: after one rollback, any restart could stop a sound detector

**Seen.** By an independent check of [R1's fix](R1-a-version-that-the-disk-never-knew.md), which brought it. A boat had reverted from version 3 long before. At each later start, a first load that failed or took 20 s
brought `stop`, or the alert that it may still run a rolled-back version. That held for the whole fleet, after a rotation too, until a newer version had loaded.
Where the data folder really had been put back, and the daemon restarted alone after saving the rollback, `stop` came only after 46 s.

**Cause.** A start could not tell a rollback that was long past from one that had just been saved. It suspected both, and timed both from the first load.

**Fix.** A rollback or an amendment that is saved before a run's first load is noted as unsettled in the same write, by the daemon or by `recover`. The next load takes the note away.
Only such a note, or a record that the data folder lacks, makes a start suspect the detector, and the time runs from the start. A data folder that is put back lacks the rollback, so it needs no note.
The first load still gives a station three seconds to speak.

**Tests.** `a_rollback_or_rotation_that_is_long_past_stops_no_detector_at_a_start` and the three after it. On real daemons, `a_first_load_that_fails_brings_stop_only_if_the_data_folder_was_put_back` and `a_daemon_that_cannot_start_on_a_data_folder_that_was_put_back_…`.
`any_order_keeps_the_promises` now allows this `stop` only while a rollback is unsettled.

**Cost.** One more entry in the log, which an older program ignores. A boat that was off during a rollback or a rotation still cannot be told from one that was put back. If it hears of that before its first load,
and the load fails or takes 20 s, its detector is stopped until a load succeeds. That is once for each such record.

**An independent check** found one way of saving that left the note out: [V5](V5-a-rollback-saved-with-an-import.md).
