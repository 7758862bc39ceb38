# 4.80: a track's first model is blamed for a detector that is down

**Found by** an independent check of the boat's fixes.

**Seen.** The detector's service was down for 40 s as the first model arrived. Shore recalled the sound model.

**Cause.** A failed `activate` is judged by whether the old version then loads. Since 4.45 that may be the blank model, for which `stop` runs, and its success counted as proof that the detector works.

**Fix.** `Retries` takes the blank model for no control. The version gets six more tries, over ten and a half minutes, and is blamed after the last. The usual three would cover only 70 s.

**What is left is a limit.** A longer outage still has the model blamed. Take a model that never loads, which must be blamed after some time. A sound one, on a detector that is down for that long, has given the same answers, and there is no older model to try.

A `check` that fails for an outage is blamed at once, as the manual says of any version. `a_first_model_is_tried_again_after_an_outage_that_fails_its_check` is expected to fail.

**Test.** `a_first_model_is_tried_again_while_its_detector_is_down`.

**Cost.** A first model that passes `check` and cannot be loaded is recalled ten minutes later. The boat had no model to lose.
