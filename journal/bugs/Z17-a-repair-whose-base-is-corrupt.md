# Z17: a boat steps back if the base of its corrupt model is corrupt too

**Seen.** In the outside check's run 6012, and then by hand on real daemons. Versions 2 and 3 were corrupt, and the disk had both deltas. The boat loaded 2, and then 3. It does so whether it ran 3, or
reverts to it. With the factory version corrupt too, it loaded 1, 2 and 3. The return is a move forward, so a boat that has restarted alone stays on the older one.

**Cause.** The rest of [A14](A14-corruption-steps-back.md). The build of 3 fails, and its base is sent to be verified. Until that ends no build can begin, so 3 is marked as needing help from neighbours.
The mark stays when the base proves corrupt and is repaired.

**Fix.** No version is marked so while the base of a failed build is being verified. At first any doubt counted, so an unrelated bad sector held a repair up for two minutes
(`no_revert_waits_for_the_reading_of_a_model_that_its_repair_does_not_need`).

**Tried first.** Taking the marks away once the base proved corrupt. That is too late if a sound version lies between the two.

**Cost.** If the base proves sound, and blocks must come by air after all, the step back is later by that reading. A revert's limits are as they were.

**Tests.** In `a_forbidden_model_is_replaced_or_stopped`: `even_if_its_base_is_corrupt_too` and the next two.

**An independent check** read what can keep a repair awaited. Only the disk and the operator can have a model verified, and no neighbour can. `stop` never waits for that, and [G2](G2-a-repair-that-hangs.md) bounds the time with no model.
