# 16.2: `backup` passes a corrupt file of the audit log

**Seen.** By an independent check of backups.

**Cause.** The check never read those files.

**Fix.** Each is checked against the hash in its name, and taken from the second place if it fails. One with no sound
copy is named. Refusing instead would leave a shore with one rotten old file without any backup.

**Test.** `a_damaged_file_of_the_audit_log_is_taken_from_the_second_place_or_named`.

**Cost.** None.
