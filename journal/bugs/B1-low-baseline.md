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
- If a storm outlasted the switch of 30 boats that differ by up to 0.2, a drop of 0.05 was lost in their differences, and reached every boat 192 times in 1,000. See below.
- The fix caused [T1](T1-a-lucky-spell.md) and [T2](T2-canaries-that-score-higher.md).

## Three narrower forms

They were mended with T1, T2 and W2, as [one design](B-passing-weather.md), which has the costs.

- **Boats that differ.** Shore now also compares what each boat has gained since before the first stage, in which their differences cancel: `a_storm_at_signing_lets_no_sick_release_reach_boats_that_differ`.
- **Straight to 100% in a storm.** A boat remembers its usual score, and has not soaked until it is back there. Shore alerts: `a_sick_release_that_goes_straight_to_every_boat_is_noticed_in_a_storm`.
  It cannot recall, since a good release in a storm that goes on gives the same reports.
- **A restart took up a dropped baseline.** A checkpoint now names the version that it was measured on, and the latest wins: `a_baseline_that_was_measured_on_a_rolled_back_version_stays_dropped_after_a_restart`.

**An independent check** of those found [I6](I6-promoted-as-a-storm-clears.md), and mended one more form. A restart in the storm wiped out the usual score. For an hour after a start or a switch, a boat now takes the running version's own baseline for it, if that is higher,
which is on its disk already (`nor_if_it_restarted_in_the_storm_before_the_stage`). The factory model has none. The cost: after scores have fallen for good, a rollout that is begun in that hour waits for `promote`.

## Still open

A release that goes straight to 100% passes with no alert if it scores no less than a storm that has filled most of the boats' memory: over an hour, or since they started if they run the factory model. Take a fleet that has scored 0.70 for as long as it remembers, and goes on
doing so on the new version. That may be a storm and then a sick version, or a detector that always scores 0.70, and no boat is left on the old version to tell. A longer memory only moves the limit, and holds every rollout for as long after a lasting fall,
which is just when a new model is wanted. `it_is_noticed_in_a_storm_that_has_blown_for_hours` is expected to fail.
