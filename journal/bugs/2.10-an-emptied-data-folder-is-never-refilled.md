# 2.10: an emptied data folder is never refilled

**Found by** an independent check of the boat's core.

**Seen.** With `data/` emptied under the daemon, every save of a chunk failed for good.

**Cause.** Only a start made `chunks/` and `versions/`, and took the lock.

**Fix.** The scrub makes both again, and the daemon takes a lock whose file has gone. To end the daemon was considered.
But a folder that comes back old needs a revert, which a restart would only delay.

**Tests.** `a_data_folder_that_is_emptied_under_the_daemon`.

**Cost.** The refill begins within a round of the scrub.
