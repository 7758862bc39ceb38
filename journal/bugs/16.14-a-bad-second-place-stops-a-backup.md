# A read error in the second place stops the backup of a sound data folder

**Found by** an independent check of gateways, rotations and backups.

**How it showed.** With a read error on `second/audit`, `backup` exited with 1 and made nothing.

**Cause.** The fix of 16.12 read the second place a second time, and passed that error on. An error in the first read
was only a warning.

**Fix.** Both reads have one result, which becomes the warning.

**Test.** `an_unreadable_audit_folder_in_the_second_place_bars_no_backup`.
