# 16.1: a backup by the API cannot be restored after `rotate root`

**Seen.** By an independent check of backups.

**Cause.** The new licence was checked against the backup's amendments alone.

**Fix.** `new-shore` writes the chain of amendments into `identity/`, as `enrol` does, and `restore` takes it in.

**Test.** `one_by_the_api_is_restored_after_a_rotation_of_the_root_key`.

**Cost.** None.
