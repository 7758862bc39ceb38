# 3.101: a long `check` delays the fallback

This is a limit. No rolled-back model runs meanwhile, since a `check` gives way to a revert.

**Found by** an earlier independent check (L6).

**Seen.** A detector had refused its fallback, and recovered just as the `check` of a newer version began. It had no model until that ended.

**Why no boat can do better.** The manual promises that `check` and `activate` never overlap, and detectors that share a GPU or a lock rely on that. Take a detector that will never load the fallback, and does load the new version. It gets a model only if some `check` is left to run to its end. Now take a detector with the same answers so far, which recovers as that `check` begins. Only an `activate` could tell them apart, so it waits too.

**What was tried.** Ending the `check` for each try of the fallback left the first detector off for good, in `but_a_long_check_ends_on_a_detector_that_loads_only_the_new_version`. To end only the first `check` would pass the test below, and leave the same wait in the second.

**Expected to fail.** `a_long_check_does_not_keep_a_boat_from_its_fallback`.
