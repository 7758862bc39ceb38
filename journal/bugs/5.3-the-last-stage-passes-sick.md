# The last stage passed with a fifth of the fleet sick

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** The rollout completed as "healthy. Staged: 11 of 54 unhealthy".

**Cause.** The last stage did not ask the lots, and the count of well boats was skipped wherever lots could decide. So
nothing was checked.

**Fix.** The same test decides every stage ([entry 270](../270-healthy-is-shown.md)). A stage that has passed stops
being called healthy once a tenth of its boats, and at least three, have fallen with no weather to explain it. A
holdback ends only if the test holds at that moment.

**Tests.** `the_last_stage_is_not_healthy_with_a_part_of_the_fleet_sick`, in `verdict`, `healthy_must_be_shown`.
`no_holdback_ends_on_reports_that_cannot_show_a_fall`, in `parts`.

**Cost.** A local storm that misses the held-back boats holds the last stage until it has passed.

**What is left.** Such a release is often only held with an alert, and not recalled.
