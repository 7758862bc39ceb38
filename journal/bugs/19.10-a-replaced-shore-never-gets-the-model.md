# 19.10: a replaced shore never gets the model after 64 releases

**Found by** an independent check of several shores.

**How it showed.** After 67 releases, a new shore with no boat in range could build nothing, and `publish` failed there.

**Cause.** That of [19.3](19.3-an-island-never-catches-up.md): no model crossed the backhaul, and the oldest deltas were gone.

**Fix.** The same. The new shore fetches the oldest delta's base from another shore.

**Test.** `a_shore_that_hears_no_boat_gets_a_model_from_another_after_the_deltas_are_gone`.

**Cost.** None. Until the model has come, such a shore still counts as a second copy of a new delta.
