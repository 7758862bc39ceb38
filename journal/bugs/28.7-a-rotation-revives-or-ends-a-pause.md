# 28.7: after a restore, a rotation revives an ended pause of deliveries, or ends a standing one

**Found by** an independent check of the operator's tools.

**Seen.** A backup had a pause that was later ended. After the restore and a rotation, the fleet was paused for another day. The other way
round, a pause that the restored shore was showing ended with no word.

**Cause.** Shore signs again the order in its log, and what it had heard from the boats was only in memory. No checkpoint followed such an
order either.

**Fix.** A restored shore enters the order that the boats follow. If a rotation comes first, it signs none from the backup, and raises
`air_order_lost`. An order that the fleet has counted to its end is counted so at shore too. Each order now brings a checkpoint. Only a
restored shore learns, and only for a day: otherwise shore would sign a thief's pause again after the very rotation that was to end it.

**Tests.** `the_order_about_the_air_that_the_boats_follow_outlives_a_restore_and_a_rotation`,
`if_the_rotation_comes_first_shore_says_that_it_cannot_know_the_order`, `a_pause_that_ran_out_while_shore_was_down_is_not_signed_again`,
`a_thiefs_order_about_the_air_ends_with_the_rotation`.

**Cost.** A thief who also forges a checkpoint gets one order signed again. The audit log shows it, and `deliveries resume` ends it.
