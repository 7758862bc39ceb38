# A stage of eight passes on one boat while seven are held

**Found by** an independent check of what boats run and what shore concludes, on real daemons.

**How it showed.** The crews of seven canaries had put them on hold. The release was sick on all but the eighth, and shore staged it for the
whole fleet on that boat's word.

**Cause.** Held boats left both counts, so one well boat was all of the stage.

**Fix.** A stage is healthy only if most of the boats that it was meant to have are well. If half are on hold after one soak, shore draws
free boats in their place, up to 32, and otherwise alerts. A stage of under nine also waits, and alerts, if one of its boats fell silent as
it loaded the release, or if it cannot replace one that fell silent later. With a short soak it first waits until the neighbours of an
unheard boat could have missed it.

**Tests.** `a_stage_passes_only_on_most_of_the_boats_that_it_was_meant_to_have`,
`shore_alerts_if_it_cannot_replace_the_held_canaries_with_32_boats` and
`a_small_stage_is_not_healthy_once_one_of_its_boats_has_died_as_it_loaded`, in `verdict`.

**Cost.** A rollout is not complete while half the fleet is on hold. One captured canary can make a stage of under nine wait for `promote`,
by falling silent as it loads.
