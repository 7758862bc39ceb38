# V11: shore still missed that its second place was another

**Seen.** By an independent check of [V4's fix](V4-the-note-of-the-second-place.md), on real daemons. In O11's story shore still staged in spite of the pause, in two ways.

- Both logs refused the pause that the other place called for, but the note of that place was written. Shore was then started again.
- All three looks at the place's charter failed.

**Cause.** A save that had failed counted as answered. And a charter that could not be looked at counted as the same.

**Fix.** While the data folder's log fails, shore notes nothing until the second place has synced all that it was given. A charter that gives any error but "not found" counts as another place's.

**Tests.** `a_late_second_place_undoes_no_order::or_neither_place_takes_that_pause` and the next.

**Cost.** A rollout needs `resume` after a start that could not look at that charter.

**An independent check** read the fix and found no fault.

**A later check** ran O11's story on real daemons under 40 pairs of faults. The data folder's log failed or hung on writes or syncs, and the second place on those, on reads or on looks. After the next start shore never staged.
