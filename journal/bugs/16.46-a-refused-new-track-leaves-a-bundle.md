# 16.46: a refused `new-track` leaves a signed bundle

**Found by** an independent check of restores.

**Seen.** On a full disk the command exited with 1, and shore took the bundle that it had left.

**Cause.** The bundle was written before the fleet's folder had saved the declaration.

**Fix.** It is written last. If only that fails, the command says that it is unfinished, and a repeat packs the model again and writes the bundle.

**Tests.** `a_new_track_that_fails_leaves_no_bundle_and_can_be_repeated`.

**Cost.** None.
