# Z32: a boat with both places empty never starts

**Seen.** By an independent check, on real daemons. With its keys whole and shore in range, the boat stopped its detector and exited: "no readable charter". The recorder empties only `data/`.

**Cause.** The rest of [A20](A20-empty-data-folder.md). The charter is only in the two places, and by default they share a disk. A shore takes no charter from its second place, so it does not start on an empty `data/`.

**Fix.** `enrol` writes the charter to `identity/` too, and the boat takes it from there if neither place has one. Shore is as it was: it refuses to start, and says to restore a backup, since no boat could give it its past releases.

**Test.** `a_boat_needs_little_to_start::and_with_both_places_empty`.

**Cost.** One more file in `identity/`. A boat that was enrolled earlier lacks it, and can be given the one in any `second/`.

**An independent check** found that a boat which was enrolled after a rotation of the root still did not start (V22): its licence had to bear the charter out, and that needs the amendments. The identity's own charter now needs no such proof.
Test: `a_boat_enrolled_after_a_rotation_starts_with_both_places_empty`.

**A later check** emptied both places of two real boats, after a rotation and a revocation. One had been enrolled since. Both caught up, and neither ran the version that had been rolled back meanwhile.

**Still open.** A boat that an older program enrolled, and shore. `even_if_an_older_program_enrolled_it` and `so_does_shore_with_an_empty_data_folder` are expected to fail. No fix was tried for shore.
