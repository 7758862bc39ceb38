# 2.54: a reboot moves a held boat to another version

**Found by** an independent check of the mesh and the boat.

**Seen.** A held boat had left version 2, for corruption or by stepping back. After `recover` it ran 2.

**Cause.** `recover` returns to a version that was left for damage, and knew no hold. A step back was saved as damage too.

**Fix.** A step back is saved as passing over. So is damage read, while the second place says that a hold is on.

**Tests.** `recover_does_not_move_a_held_boat_to_a_repaired_version`, and `a_boat_that_has_stepped_back_stays_back_across_restarts`.

**Cost.** The `recover` of 0.2.0 still moves `current`, and the daemon moves it back.
