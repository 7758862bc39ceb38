# B8: a sick island that was away was "healthy"

**How it showed.** 57 boats of 1,000 came back after the rollout, switched, and fell to 0.50. Shore neither recalled nor alerted.

**Cause.** At 100%, one boat in 20 was assumed to be unhealthy whatever was measured, and the island's boats of earlier stages counted as proven ones that had fallen too.

**Fix.** Falls in a boat's own soak are compared with the falls measured at other times. More than the 5% that may be captured is a recall, and from 1% it is doubt, which alerts.

**Test.** `an_island_that_falls_in_a_late_soak_is_recalled_for_or_alerts_if_it_is_too_few`.

**Cost.** A storm that begins over such an island in its late soak cannot be told from the version.

**An independent check** tried small fleets. Eight sick boats of 100 that were away raised an alert. **Open:** four of 30 do not, since two are forgiven as liars and two are no quorum (`a_sick_island_of_four_among_thirty_is_recalled_for_or_alerts`, expected to fail).

**Still open.** An island of under 5% of the fleet only alerts, and stays on the sick version. So many boats may be captured, and would say the same.
`a_small_island_that_falls_in_a_late_soak_is_recalled_for` is expected to fail.
