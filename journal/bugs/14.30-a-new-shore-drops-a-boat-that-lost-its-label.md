# A replacement shore gives an all-clear without a boat that lost its label

**Found by** an independent check of status and publishing, on real daemons.

**How it showed.** A boat took version 2 of a labelled track, sailed out of range and lost the label. A shore from
`new-shore` then took over, and rolled the version back. The boat still ran it, and was not listed as unreverted.
Release 0.2.0 does the same.

**Cause.** [Fix 14.2](14.2-a-boat-that-lost-its-label-is-dropped.md) notes who has run a track only in shore's log.
`reverts_of` (`shore`, `shore/reverts.rs`) takes the lack of such a note to mean that the boat was never on the track.

**State.** Open, with no attempt yet. If the log does not reach back to a version's stages, shore could count every boat
that they include until that boat speaks. Boats that never had the label do not report on the track, so they would need
another way to be cleared.

**Test.** `a_new_shore_drops_a_boat_that_lost_its_label`, in `verify/open-bugs/test_restored_shore.py`, is expected to
fail.
