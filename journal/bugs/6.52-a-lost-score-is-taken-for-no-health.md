# A score that went with a restart recalls the model two minutes later

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** A good version was soaking on every boat. The boats restarted with a config whose `health` printed
`scor=0.95`, and shore recalled the version, because they could not start `health`.

**Cause.** With [fix 6.29](6.29-a-lost-score-recalls-the-model.md) such a boat reports a baseline, no value and no
fault. That is just how [fix 7.4](7.4-a-release-stops-health.md) knows a `health` that cannot be started.

**Fix.** A boat whose `health` has worked in this start, and has given none of the watched metrics, reports no
baselines. It is unmeasured, which holds the stage. It keeps the baselines, and reports them again with the first value.

**Test.** `nor_is_it_taken_for_a_health_command_that_cannot_be_started`, in `verdict`, `a_boat_remembers_each_version`.
It fails without the fix.

**Cost.** Shore cannot show such a boat's earlier score.
