# 3.50: after corruption, an unloadable fallback leads to no older one

**Found by** an independent check of the mesh and the boat.

**Seen.** Version 3 rotted and 2 did not load. The detector stayed off beside a sound version 1.

**Cause.** Only a rollback let a boat fall past a version.

**Fix.** So does the corruption of a newer one, while the detector is stopped or owed a `stop`.

**Tests.** `after_corruption_it_falls_past_a_version_that_does_not_load`.

**Cost.** One failed `activate` at that moment costs a step back, as it does in a revert.
