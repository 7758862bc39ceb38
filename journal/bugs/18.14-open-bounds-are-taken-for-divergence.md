# A sound model with a few infinite bounds is refused

**Found by** an independent check of status and publishing. The new check for infinite weights caused it, and no release had it.

**How it showed.** `publish` and `fit` refused a model with a constant of four infinite limits.

**Cause.** Only a pair of infinities counted as meant.

**Fix.** A tensor with no NaN and at most 64 positive infinities may be a constant, and so counts only if its file has nothing sound. Training that diverges spoils larger tensors too.

**Test.** `a_few_open_bounds_beside_sound_weights_are_sound`.
