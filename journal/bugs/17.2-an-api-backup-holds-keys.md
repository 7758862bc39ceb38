# 17.2: a backup by the API holds the keys that lie in `data/`

**Seen.** By an independent check of backups, with `identity = "data/identity"`.

**Cause.** All of `data/` was sent, less one folder.

**Fix.** Only the names that shore itself keeps are sent, and any key that the config puts inside those is taken out.

**What else was tried or considered.** Searching the copy for keys would let anyone who can write a name into the audit
log stop all backups, and would miss a file with a PIN.

**Test.** `a_backup_by_the_api_has_no_key_wherever_the_config_keeps_it`.

**Cost.** A new file of shore's must be added to that list, or such a backup lacks it.
