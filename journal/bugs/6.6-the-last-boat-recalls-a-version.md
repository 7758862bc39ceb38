# The last boat on a good version got it recalled

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** One boat of twelve had a dirty lens. Once the others had moved on, version 2 was recalled because "1
of 1 staged boats" had fallen.

**Cause.** Boats on a newer version left the count, and their good soaks with them.

**Fix.** Once a stage has passed, the falls of its soak are weighed against the boats that have moved on too. A later
fall can still recall, but never on one or two boats that others have left behind.

**What failed.** At first every boat on a newer version counted as a good soak, even one that had skipped the version or
fallen on it. Two boats on two sick versions then kept both, and the test of E15 failed. A boat counts only if it had the
time for a soak, and its next baseline is not marked. `boats_that_left_a_version_with_no_good_soak_do_not_speak_for_it`
guards that.

**Tests.** `the_last_few_boats_on_a_version_do_not_undo_the_good_soaks_of_the_rest`, in `verdict`,
`evidence_names_its_release`.

**Cost.** A real sickness of the last two boats only alerts.
