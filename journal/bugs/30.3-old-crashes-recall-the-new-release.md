# Crashes on the old version recall the release that the canaries then load

**Found by** an independent check of what boats run and what shore concludes, on real daemons.

**How it showed.** Four waiting canaries were power-cycled three times on version 1. A second after they had loaded the sound version 2,
shore recalled it, "because 4 of 4 boats drawn by lot crashed 3 times each".

**Cause.** Crashes were counted from the stage. The test of recent faults made the same mistake, since its four minutes reached back past
the switch.

**Fix.** The baselines of a boat's own stages count no crash until it tries the release. The mark of a try, which the boat already saves,
tells the next start whether the last one ended in a try. Recent faults are compared only from the drawn boat's switch, on both sides. For a
boat on 0.4.0 that waited, shore takes the count of its second baseline, which begins at the switch. [Entry 820](../820-staged-is-not-loaded.md) has the design.

**Tests.** `power_cuts_before_the_switch_do_not_count_against_the_release` in `verdict`, and
`a_crash_while_a_hold_keeps_the_boat_from_a_version_is_not_that_versions` in `protocol`.

**Cost.** In the last stage, a boat that awaits its turn is no control for the count of crashes, since it has none. Recent faults and the
holdback still compare them. The first version of this fix took that boat's count of zero at its word in the plain rule, and power cuts of
the whole fleet recalled a good release. `a_good_release_is_not_blamed_for_restarts_every_few_seconds_that_began_before_it_came` caught that.

**What is left.** A boat on 0.4.0 still counts the crashes of a hold or a pause against the release.
