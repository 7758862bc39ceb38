# C5: rollbacks were confirmed from the page cache, and lost

**Seen.** Writes to shore's log failed for a while, on ext4 over a thin pool that was full. After a restart of the daemon, five rollbacks were
repeated and exited 0. After a clean reboot all five were gone.

**Cause.** When a write fails, Linux keeps the page and marks it clean. The next start read those entries from the cache, took them for saved, and
synced nothing. The scrub read the same cache.

**Fix.** Before a copy of the log is read, at a start or in a scrub, it is synced and its pages are dropped (`Disk::drop_cached`).

**Test.** `the_log_outlasts_its_disk::nothing_is_taken_for_saved_that_is_only_in_the_page_cache`, on real ext4.

**Cost.** Each start and each scrub, a minute or more apart, reads the log from the disk: about a megabyte for each copy.

**An independent check** found that the original case no longer reaches the fault, since the second place confirms its rollbacks. With that place blocked too, on ext4 over a
full thin pool, five rollbacks went unsynced, were confirmed after a restart, and outlasted a reboot. It held.
