# B1: a low baseline hid any sickness

**How it showed.** A sick release reached every boat after a storm at signing, after `rollback 2; rollout 3`, or on boats that had just been switched on.

**Cause.** The baseline was fixed once, from whatever samples there were, and the two groups' scores were never compared.

**Fix.** Until its boat switches, a baseline fills to six samples and rises with the scores. One measured on a rolled-back version is dropped; a boat that goes straight on borrows that version's own, which can
vouch for the next but not accuse it. Shore calls no stage healthy that scores a drop less than the other boats.

**Test.** `a_baseline_from_bad_weather_rises_when_that_clears`, `a_baseline_of_one_sample_fills`, `a_rolled_back_version_sets_no_baseline_for_the_next`,
`canaries_that_score_less_than_the_others_are_not_healthy_whatever_their_baseline`.

**Cost.** Canaries that always score far below the fleet hold a rollout, with an alert. A rising baseline made a new false recall, when a storm returned in the last soak and only the later boats fell (6 in 100 among 30 boats), so a fall
to the canaries' baseline is only doubt. [The costs of the whole design](B-old-evidence.md).

**An independent check** added boats that differ, storms that return deeper or shallower, and spells of high scores to the table's stories. Sick releases after a rollback, or on boats just switched on, were still stopped. Three things broke.

- The rising baseline recalled a good release 31 times in 1,000, when a storm returned over 12 boats that differ by up to 0.2: those that always score below the canaries passed for accusers. A boat's word is now only doubt if its score is no further below the canaries' baseline than its own baseline is above it. That makes it none in 1,000 (`a_storm_that_returns_over_boats_that_differ_recalls_nothing`). That mend has not been checked by anyone else.
- **Open.** If a storm outlasts the switch of 30 boats that differ by up to 0.2, a drop of 0.05 is lost in their differences, and reaches every boat 192 times in 1,000, always with an alert afterwards (`a_storm_at_signing_lets_no_sick_release_reach_boats_that_differ`, expected to fail).
- The fix caused [T1](T1-a-lucky-spell.md) and [T2](T2-canaries-that-score-higher.md), which are open.

## Still open

Each test is expected to fail.

- **A release that goes straight to 100% during a storm can pass though it is sick,** with no alert, if it scores no less than the storm did. Every baseline is of the storm, and no boat is left on the old version
  to show that it has cleared: `a_sick_release_that_goes_straight_to_every_boat_is_noticed_in_a_storm`.
- **A boat that restarts takes up a baseline that it had dropped.** A checkpoint does not say which version it was measured on, and only a greater one replaces it:
  `a_baseline_that_was_measured_on_a_rolled_back_version_stays_dropped_after_a_restart`.
