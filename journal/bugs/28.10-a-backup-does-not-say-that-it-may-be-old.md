# 28.10: `backup` does not say that it may be old

**Found by** an independent check of the operator's tools.

**Seen.** A lone shore had started with no boat in range. `status` and `export` said that they may be old, and `backup` said nothing.

**Cause.** `backup` asked shore only if the config named etcd.

**Fix.** It asks every running shore.

**Tests.** `a_station_that_may_be_behind_says_so_at_a_backup_and_at_a_rotation`.

**Cost.** None.
