# The rollback of an old version moves a held boat

**Found by** an independent check of the record of orders against the promises.

**How it showed.** A boat fell from a corrupt version 4 to 3, was held there, and repaired 4. Version 2 was rolled back while its daemon
was off. At its start the boat loaded 3 and then 4, with six hours of the hold left.

**Cause.** After a start the detector may have any version that has loaded, so the rollback of 2 began a revert. Every revert earned
one more try of a version that the boat had fallen past, and that try ignores holds.

**Fix.** A revert earns the try only if it has led down from the rolled-back version, and not to the version that a hold keeps.

**Test.** `the_rollback_of_an_old_version_does_not_move_a_boat_that_is_held_on_its_fallback`.

**Cost.** None.
