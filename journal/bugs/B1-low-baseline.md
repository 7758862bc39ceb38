# B1: a low baseline hid any sickness

**How it showed.** A sick release reached every boat after a storm at signing, after `rollback 2; rollout 3`, or on boats that had just been switched on.

**Cause.** The baseline was fixed once, from whatever samples there were, and the two groups' scores were never compared.

**Fix.** Until its boat switches, a baseline fills to six samples and rises with the scores. One measured on a rolled-back version is dropped; a boat that goes straight on borrows that version's own, which can
vouch for the next but not accuse it. Shore calls no stage healthy that scores a drop less than the other boats.

**Test.** `a_baseline_from_bad_weather_rises_when_that_clears`, `a_baseline_of_one_sample_fills`, `a_rolled_back_version_sets_no_baseline_for_the_next`,
`canaries_that_score_less_than_the_others_are_not_healthy_whatever_their_baseline`.

**Cost.** Canaries that always score far below the fleet hold a rollout, with an alert. A rising baseline made a new false recall, when a storm returned in the last soak and only the later boats fell (6 in 100 among 30 boats), so a fall
to the canaries' baseline is only doubt. [The costs of the whole design](B-old-evidence.md).
