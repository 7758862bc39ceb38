# A pause with no rollout is hidden

**Found by** an independent check of restored shores.

**How it showed.** Version 2 was paused in its last stage, and another rollout replaced it. Its held-back boats stayed
behind, and `status` said that they waited for the version to be found healthy.

**Cause.** Since the fix of 8.2, a pause outlasts its rollout. `status` read the pause only from the rollout.

**Fix.** The line about the held-back boats says that they wait for the version to be resumed.

**Test.** `status_says_that_a_pause_keeps_a_boat_held_back`.
