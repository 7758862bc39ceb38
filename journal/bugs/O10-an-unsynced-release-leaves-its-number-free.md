# O10: the number of an unsynced release is used twice

**Seen.** By an independent check of [C9's fix](C9-restored-shore-answers.md), on real daemons. Both of shore's places hung, `publish` exited 6, and a boat heard the release. Shore restarted alone, and published another model under that number.

**Cause.** The note beside the release key was written only on success.

**Fix.** It is written on exit 6 too. Not on exit 7: most such releases never left, and their number must stay free for the next try.

**Test.** `a_backup_is_whole::nor_does_one_that_has_lost_a_release_which_it_could_not_sync`. **Cost.** If no boat heard it, that number stays used.
