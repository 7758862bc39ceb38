# Z32: a boat with both places empty never starts

**Seen.** By an independent check, on real daemons. With its keys whole and shore in range, the boat stopped its detector and exited: "no readable charter". The recorder empties only `data/`.

**Cause.** The rest of [A20](A20-empty-data-folder.md). The charter is only in the two places, and by default they share a disk. A shore takes no charter from its second place, so it does not start on an empty `data/`.

**Fix.** `enrol` writes the charter to `identity/` too, and the boat takes it from there if neither place has one. Its licence must bear it out, as before. Shore is as it was: it refuses to start, and says to restore a backup, since no boat could give it its past releases.

**Test.** `a_boat_needs_little_to_start::and_with_both_places_empty`.

**Cost.** One more file in `identity/`. A boat that was enrolled earlier lacks it, and can be given the one in any `second/`. One that was enrolled after a rotation of the root still does not start, since its licence needs the amendments.
