# A score that went with a new program or config recalled the model

**Found by** an independent check of upgrades, on real daemons.

**How it showed.** A config release made `health` print `scor=0.9`. A minute later shore recalled the healthy model that
was waiting at a gate, for failed health checks.

**Cause.** A metric that the boat had before the stage, and lacks, is a fault of the model. Only staged boats count it,
so the others looked sound.

**Fix.** It is a fault only if the same run of the daemon has had that metric. Otherwise the boat is unmeasured, which
holds the stage.

**Tests.** `a_score_that_went_with_a_restart_holds_a_stage_and_is_no_fault_of_the_model`, in `verdict`,
`a_boat_remembers_each_version`.

**Cost.** A model that drops a metric is held, and not recalled, on boats that have restarted into it.
