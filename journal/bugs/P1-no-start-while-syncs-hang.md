# P1: a station did not start while its data disk's syncs hung

**Seen.** By an independent check, on real daemons. Every command said that the station was not running. Shore recalled nothing, and a boat stopped its detector after 20 s and loaded no model.

**Cause.** Opening the store syncs its folders and the log, before the control socket and the radio are opened, and had no limit.

**Fix.** The daemon and `recover` give those writes and syncs ten seconds together (`impatient.rs`). One that is late is left to end by itself, and until it has the disk counts as read-only.
A log that could then be read only from the page cache is read again from the disk before anything is confirmed, and is sent what it lacks, so [C5](C5-confirmed-from-the-page-cache.md) stays fixed.
`guard` no longer syncs at all.

**Tests.** `commands_need_no_data_disk::when_shore_starts_on_a_disk_whose_syncs_hang` and the next. For the cache, the last test of `the_log_outlasts_its_disk`.

**Cost.** Such a start takes 10 to 14 s. A disk whose syncs take seconds refuses writes for a moment after a start. A disk whose reads hang still keeps a station from starting: it has no records to start on.

**An independent check** started a real boat with every sync hung, with every change hung, and with syncs of four seconds. It rolled back during the hang, and killed and restarted the boat in it. Each start took 10 to 12 s,
each revert was in time, and the rollback reached the data folder once the disk answered. All three tests fail without their fix.
