# B8: a sick island that was away was "healthy"

**How it showed.** 57 boats of 1,000 came back after the rollout, switched, and fell to 0.50. Shore neither recalled nor alerted.

**Cause.** At 100%, one boat in 20 was assumed to be unhealthy whatever was measured, and the island's boats of earlier stages counted as proven ones that had fallen too.

**Fix.** Falls in a boat's own soak are compared with the falls measured at other times. More than the 5% that may be captured is a recall, and from 1% it is doubt, which alerts.

**Test.** `an_island_that_falls_in_a_late_soak_is_recalled_for_or_alerts_if_it_is_too_few`.

**Cost.** A storm that begins over such an island in its late soak cannot be told from the version.

**An independent check** tried small fleets. Eight sick boats of 100 that were away raised an alert. Four of 30 did not: two were forgiven as liars, and the quorum of three was asked of the rest. It is now asked of all who fell, as everywhere else
(`a_sick_island_of_four_among_thirty_is_recalled_for_or_alerts`). So three liars among 30 can now raise that alert.

**What cannot be fixed.** An island of under 5% of the fleet only alerts, and stays on the sick version. Let the same boats be captured, and the version good. They keep silent through the rollout, and then send the reports that the sick island would, under their own keys.
Shore has the same bytes at the same times, and no honest boat is on the island to ask. A rule that recalled would let those boats recall any version, however long it had run, and that cannot be undone. The same holds for the alert, with two boats or one in 100.
`a_small_island_that_falls_in_a_late_soak_is_recalled_for` is expected to fail.

**An independent check** found no gap in that proof. Nor can the island step back by itself, since a boat may do that only for a signed rollback, which is of the version on every boat. The table's five rows for islands that were away were played again in full, and held.
