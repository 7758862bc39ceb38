# 4.110: a boat deletes the config that it is about to try

**Found by** an independent check of recorded runs.

**Seen.** A boat waited for shore's answer to try config 2, and built 3 and 4 meanwhile. The trial of 2 then failed for a missing folder.

**Cause.** Only its pending `check` kept that version, and the daemon gave the `check` up as it ended for the trial.

**Fix.** The version whose `check` was pending stays until the daemon has ended. A first fix spared only the tracks that were known at the start to be the daemon's own, and so missed one that was declared later.

**Test.** `newer_configs_do_not_clear_away_the_one_that_is_about_to_be_tried`.

**Cost.** None. The next run clears them.
