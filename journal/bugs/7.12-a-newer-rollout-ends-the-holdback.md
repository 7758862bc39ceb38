# A newer rollout ended the holdback, and a late sickness was missed

**Found by** the stories with a past.

**How it showed.** Among 900 boats, 15 of 16 missed releases failed at a later time of day. Often the next release had been
recalled at its canaries, so the whole fleet ran the sick one, with only an alert.

**Cause.** The first stage of a newer rollout ended the holdback, although 97% of the fleet stayed on the older version.

**Fix.** That rule is deleted. The held boats wait out their time, or go on with whichever stage of the newer version takes
them. Boats that have moved on after a good soak count towards the end of the holdback, or it could never end once most
had left. A boat on 0.2.0 does not say that it has skipped a version, and would
[blame the next one](6.9-held-back-canaries-blame-the-next.md), so shore reads that from its own stages.

**Tests.** `a_holdback_still_shows_a_late_sickness_once_a_newer_rollout_has_begun`, in `parts`, and
`a_holdback_can_end_once_most_boats_have_moved_on`, in `verdict`. Both fail without the fix.
`a_held_back_boat_need_not_say_that_it_has_skipped_a_release` is for the boats on 0.2.0.
`a_newer_version_for_everyone_or_a_stage_by_hand_ends_a_holdback` replaces the test of the deleted rule.

**Cost.** Held boats often skip a version. One that two rollouts in a row hold back is two versions behind.
