# 12.14: a lost race to publish says that shore lost a release

**Found by** an independent check of the clients.

**Seen.** Of several jobs with one key, a loser was told that shore had lost a release.

**Cause.** It compared the note beside the key with records that it had fetched earlier.

**Fix.** It asks shore again before it says so.

**Tests.** `the_loser_of_a_race_to_publish_is_not_told_that_shore_lost_a_release`.

**Cost.** None.
