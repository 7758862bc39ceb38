# A8: a reboot, or a command that never ran, condemned a good version

**Seen.** A shutdown cancelled `activate`, or `check` could not be forked, or `activate_folder` was not set. The boat told shore that it had refused the version, and shore recalled it.

**Cause.** A command could only pass or fail, and a failure was saved and reported at once.

**Fix.** A command may also not have run, which blames nothing and is tried again. A failed `activate` is saved and reported only once the old version has loaded in the same run. If the old one
fails too, the detector was down, and the blame waits until the three further tries are spent.

**Tests.** `a_version_is_blamed_only_for_its_own_faults`, and `a_command_that_cannot_be_run_neither_passes_a_version_nor_blames_it` on a real daemon.

**Cost.** Shore hears of a model that does not load one verification and one load later; of one that knocks the detector over, some 70 s later.

**An independent check** had commands crash, be killed, exit 127 and kill their supervisor: each counted as a failure, so none of those hides a bad model.
Of 2,300 random stories on the bench, one blamed a good version: on a boat whose revert had ended in `stop`, with `current` stuck, orderly ends during `check` counted as crashes.
Those tries are now taken back too (`nor_for_orderly_ends_on_a_boat_whose_revert_ended_in_stop`). That mend has not been checked by anyone else.
