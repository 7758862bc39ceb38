# Canaries that die as they switch are still said to wait

**Found by** an independent check of what boats run and what shore concludes, on real daemons.

**How it showed.** Six canaries waited for a safe moment. Four got one, and died in `activate`. Shore said that all six "have yet to find
a safe moment", raised no alert, and let the other two die as well.

**Cause.** The reported wait lasted until the version had loaded, and shore excused a waiting boat's silence for 25 minutes. Boats that
waited themselves did not count as witnesses either.

**Fix.** The wait ends at the yes. A boat tells its neighbours which version it is about to try, and they pass that on with its silence,
whatever they run themselves. If nobody can say, as among boats on 0.4.0, shore alerts after 165 seconds. [Entry 820](../820-staged-is-not-loaded.md) has the design.

**Tests.** `canaries_that_die_at_the_end_of_a_wait_or_a_hold_recall_the_release` and `if_nobody_can_say_what_they_had_shore_alerts` in
`verdict`, and `a_boat_saves_a_version_and_tells_its_neighbours_before_the_detector_gets_it` in `protocol`.

**Cost.** Three small frames for each try, and five bytes in the hellos of a staged boat.
