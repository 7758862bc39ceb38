# L5: a model can be corrupted between its last verification and the detector's reading (open)

**Seen.** A bit was flipped once `activate` had begun. The detector loaded it, against promise 1.

**Why it cannot be fixed.** The detector reads the files itself, after Driftnet has. Only the detector could check the very bytes that it loads.

**What holds.** The next round of the scrub finds it, and the boat repairs the model and loads it again: in three minutes with 600 MB, or twelve while a release moves.

**Tests.** `a_model_that_is_corrupted_as_it_is_opened_is_never_loaded` is expected to fail, and `a_model_that_is_corrupted_as_it_is_opened_is_repaired_and_loaded_again_by_the_next_scrub` passes.
