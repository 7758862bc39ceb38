# C21: an `enrol` that was cut short lost boats' keys

**Seen.** If a sync failed, or Ctrl-C came, just after the roster was written, the boats were in the fleet and had no folders. A repeat said "already in the fleet".

**Cause.** The drafts were removed on any error, had random hidden names, and nothing looked for them again.

**Fix.** A boat's draft is `NAME.draft`. It is synced before the roster is touched, and kept from then on. The next `enrol` into that folder names each draft
whose key is in the fleet, and removes this fleet's others. So the same command again finishes the work, and enrols nobody twice.

**Test.** `an_enrolment_that_is_cut_short_is_finished_by_the_next` fails, and kills, each sync of the fleet's folder and each naming in a boat's. **Cost.** One more sync.

**An independent check** killed `enrol` 17 times, by name and by `--count`, at each naming and at random moments. The same command again gave six folders and six boats each time.
