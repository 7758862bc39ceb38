# 40.43: a backup's resume ends a later pause

**Found by** an independent check of the fix of [40.41](40.41-a-rotation-and-a-pause-that-shore-lacks.md), on real daemons.

**Seen.** One boat misses a resume, shore is backed up, and another boat confirms a second pause and sails away. After a rotation and a restore, the first boat
returns, and shore signs the backup's resume for it. The second then loads the version, while `status` says that the rollout is paused.

The same check found the opposite too. Until a boat asked for it, shore did not sign that resume, so exports lacked it and an island stayed paused.

**Cause.** Any order under the new key replaced a voided pause, whatever its number. Shore's only defence was to put off signing.

**Fix.** Shore signs at once, and marks the order as [being in doubt](../973-an-order-in-doubt.md). Such an order replaces only an earlier pause. The same
mistake was in two other places: a resume that a restored shore learns from the boats, and a voided pause that frees some boats.

**Tests.** `a_backups_resume_frees_a_boat_that_missed_it_and_none_that_has_a_later_pause` on a simulated fleet, `an_order_in_doubt_ends_only_an_earlier_one`,
`a_restored_shore_signs_its_backups_resume_under_the_new_key_unasked`, `a_resume_that_a_restored_shore_has_learnt_gives_way_to_a_later_voided_pause` and
`a_voided_pause_that_frees_some_boats_gives_way_to_a_later_one_and_then_to_no_other`.

**Cost.** The statement of kind 90 has one more byte, so its test vector and that of kind 92 have changed. No released program reads either. A boat
that has a later pause does not pass on the order in doubt.
