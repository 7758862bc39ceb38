# A22: a hold kept a reverted boat on the factory model, and let the model change

**Seen.** One failed `activate` in a revert left the boat on version 1 until the hold ended. And a boat returned to a repaired version during a hold.

**Cause.** The first was a move forward, and the second was not.

**Fix.** A version that the boat has fallen past, for either reason, is marked so, and going back to it is a move forward. A hold does not delay that at the end of a revert, or when the detector is stopped.

**Tests.** The three tests of holds in `a_boat_steps_only_where_it_may`.

**Cost.** The return to a repaired version runs `check`.

**An independent check** restarted a boat that had fallen past a version under a hold. It returned within a second of the hold's end, and not before: the try after a start, unlike the one that ends a revert, waits for a hold.
