# A backup by the API fails if the data folder is a mount point

**Found by** an independent check of upgrades, backups and keys.

**How it showed.** The daemon could not read root's `lost+found`, so no backup was made.

**Cause.** The copy walked every name in the folder.

**Fix.** It passes over that folder.

**Test.** `the_file_systems_own_folder_is_not_read`.
