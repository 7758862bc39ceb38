# A replacement shore gives an all-clear without a boat that lost its label

**Found by** an independent check of status and publishing, on real daemons.

**How it showed.** A boat took version 2 of a labelled track, sailed out of range and lost the label. A shore from
`new-shore` then took over, and rolled the version back. The boat still ran it, and was not listed as unreverted.
Release 0.2.0 does the same.

**Cause.** [Fix 14.2](14.2-a-boat-that-lost-its-label-is-dropped.md) notes who has run a track only in shore's log.
`reverts_of` (`shore`, `shore/reverts.rs`) takes the lack of such a note to mean that the boat was never on the track.

**Fix.** A restored shore sees by the serial numbers that a declaration was replaced, and then has every boat answer. A boat
that never ran the track says so ([entry 345](../345-who-answers-for-a-rollback.md), which has the cost).

**Test.** `a_new_shore_lists_a_boat_that_lost_its_label_and_clears_one_that_never_had_it`.
