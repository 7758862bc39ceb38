# Z32: a boat with both places empty never starts

**Seen.** By an independent check, on real daemons. With its keys whole and shore in range, the boat stopped its detector and exited: "no readable charter". The recorder empties only `data/`.

**Cause.** The rest of [A20](A20-empty-data-folder.md). The charter is only in the two places, and by default they share a disk. A shore takes no charter from its second place, so it does not start on an empty `data/`.

**Open.** Test: `a_boat_needs_little_to_start::and_with_both_places_empty`.
