# V8: a blank boat moves forward on the word of a neighbour that knows no better

**Seen.** By an independent check of [Z16's fix](Z16-a-neighbour-that-knows-no-better.md). In Z16's story, the boat in shore's range lost both places altogether, and its neighbour's were put back to before the rollback.
In fades of 2 s, 22 starts of 200 fetched the rolled-back version from the neighbour and ran it, about 3 s after the start. They reverted when they heard shore.

**Cause.** That fix held back only the first load. The factory version loads at once, and moving forward still needed only a neighbour's agreement.

**Fix.** Moving forward waits as the first load does: for shore's agreement, or 20 s from the start. `Waking` now keeps that rule for both. None of the 200 starts runs the version.

**Test.** `a_rollback_outlives_either_place::both_places_blank_beside_a_boat_that_knows_no_better`, which is that story.

**Cost.** Out of shore's range, a boat on the factory version that has just started moves forward up to 18 s later. What is left is [A1](A1-old-disk.md): no station that knows is heard in those 20 s.

**An independent check** read the fix and found no fault. The wait ends by the boat's own clock, so no neighbour can prolong it.

**A later check** played seven stories in the lab, 180 starts each, in fades and without. A blank or old boat never ran the version, even after a rotation or amid another release. But a neighbour that knew one record more brought the load forward: [V13](V13-a-pressed-boat-does-not-ask-shore.md).
