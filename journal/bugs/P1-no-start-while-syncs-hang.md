# P1: a station does not start while its data disk's syncs hang (open)

**Seen.** By an independent check, on real daemons. Every command says that the station is not running. Shore recalls nothing, and a boat stops its detector after 20 s and loads no model.
A station that is already running outlasts the same fault.

**Cause.** Opening the store syncs its folders and the log, before the control socket and the radio are opened, and with no limit.

**Why it is open.** A start could go on without those syncs. But it would then take the log from the page cache for saved, which is [C5](C5-confirmed-from-the-page-cache.md).
The log needs a way to doubt what it has read, and that was not tried.

**Test.** `commands_need_no_data_disk::when_shore_starts_on_a_disk_whose_syncs_hang` is expected to fail.

**Meanwhile.** Give a rollback on any boat, with `--key`. Replace the disk, and restore.
