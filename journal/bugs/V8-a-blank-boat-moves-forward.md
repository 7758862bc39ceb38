# V8: a blank boat moves forward on the word of a neighbour that knows no better

**Seen.** By an independent check of [Z16's fix](Z16-a-neighbour-that-knows-no-better.md). In Z16's story, the boat in shore's range lost both places altogether, and its neighbour's were put back to before the rollback.
In fades of 2 s, 22 starts of 200 fetched the rolled-back version from the neighbour and ran it, about 3 s after the start. They reverted when they heard shore.

**Cause.** That fix holds back only the first load. The factory version loads at once, and moving forward still needs only a neighbour's agreement.

**Open.** Expected to fail: `a_rollback_outlives_either_place::both_places_blank_beside_a_boat_that_knows_no_better`. Moving forward should wait as the first load does: for shore, or 20 s from the start.
