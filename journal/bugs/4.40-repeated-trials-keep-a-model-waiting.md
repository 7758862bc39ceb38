# 4.40: repeated trials keep a model waiting

**Found by** CI, where `no_model_is_judged_by_a_config_on_trial` failed now and then. Of eight runs side by side, one failed.

**Seen.** A model that was staged during a config's failing trial was built, yet did not load in the 31 s before the next
trial, which barred it for 90 s more.

**Cause.** The fix of 4.5 bars models during a trial, and nothing gave them a turn between trials. After a start, a model
waits about 30 s for its baseline. The next trial was due at the same moment, and gave way only to a load that had begun.
We first suspected the 20 s wait for claimed records, but the gap in the log was longer than that.

**Fix.** A repeated trial waits while a model is built, staged, in its turn and not held, for at most the first ten minutes
of a run. A first trial does not wait, since the release may mend what keeps the model from loading.

**Tests.** That test, unchanged, and `a_model_whose_baseline_is_slow_goes_before_the_next_trial`, where a slow `health`
makes the model lose the race.

**Cost.** A second or third trial can be up to ten minutes later.
