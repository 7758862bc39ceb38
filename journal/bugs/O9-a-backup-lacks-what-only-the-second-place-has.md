# O9: a backup lacks a release that only the second place has

**Seen.** By an independent check. A release and its stage were in shore's second place, and not in its log. `backup` exited 0, and named that version. The backup had their audit entries, and neither record.
As it was the first release, `restore` refused the backup.

**Cause.** Of the second place's records, the copy saved only the kinds that a boat keeps there.

**Fix.** It saves them all. **Test.** `a_backup_is_whole::with_a_release_and_a_stage_that_only_the_second_place_has`.

**Cost.** The backup's log has shore's records twice, once with their entries and once without.
