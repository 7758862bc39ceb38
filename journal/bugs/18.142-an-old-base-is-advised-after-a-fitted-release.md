# After a fitted release, `publish` advises a far larger delta

**Found by** an independent check of clients and connectors.

**How it showed.** Only a label file changed beside the fitted weights of version 2. `publish` warned that a delta of 107
bytes had the wrong base, and advised `--base 1`, which sends all the weights again.

**Cause.** The weights still carry the note that they were fitted to version 1, and nothing noticed that the base carries it
too.

**Fix.** A base with the same weights as the model counts as the right one.

**Test.** `no_older_base_is_advised_once_the_fitted_weights_are_published`. The older test
`another_base_is_named_though_the_delta_is_within_its_budget` had demanded the false warning, since it published one model
twice. It now uses a base that differs from the right one by one bit.

**Cost.** None.

**The first fix was wrong.** It compared the two models' notes. A note names only the base and the budget, so a second model that was fitted to the same base
passed for the first, and got no advice. An independent check of the fixes found that. The test now has both models.
