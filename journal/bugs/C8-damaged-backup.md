# C8: `backup` and `restore` confirmed a damaged copy

**Seen.** Both exited 0 with a flipped bit in the rollout key, no frame key, empty logs, or no models.

**Cause.** They opened only the charter, the log and the roster, and nothing said what a backup had held.

**Fix.** Before the copy gets its name, both check its keys against the charter, and every model and delta against its manifest. `backup` then writes `sums.json`,
the hash of each file, and `restore` compares its own copy with that. A backup from before this has no list: it gets the other checks, and a warning.

**Test.** `a_backup_is_whole::or_it_is_neither_made_nor_restored`.

**Cost.** Each command reads its copy twice. A new file in a backup. A shore with a corrupt model is not backed up until it has repaired it, or that version is rolled back.

**An independent check** found that a stopped shore whose logs were both zeros, with no second place, was backed up as "shore at version 1". That is now refused (`and_none_is_made_of_logs_…`, seen to fail). Nobody else has checked that mend. A shore that has lost a release's files altogether is still backed up as it is, since a new shore may lack them too.
