# 4.5: a config on trial gets a good model blamed

**Found by** an independent check of upgrades.

**Seen.** A config with a wrong `check` failed a model that was staged during its trial, and shore recalled the model.

**Cause.** Models could move during a trial.

**Fix.** None begins to move forward during a trial or a look back.

**Tests.** `no_model_is_judged_by_a_config_on_trial`.

**Cost.** A model can be 90 s later.
