# A quick fix was measured against the sick release before it

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** Version 3 replaced version 2 on three canaries at 0.10. It scored 0.10 too, and shore signed 100%.

**Cause.** A baseline was taken on whatever the boat ran.

**Fix.** If that version is still soaking, fell in its soak, or fell in the last 700 s, the boat keeps the earlier
baseline of each metric that has got worse, and marks it ([entry 271](../271-evidence-names-its-release.md)).

**Tests.** `a_quick_fix_is_not_measured_against_the_sick_release_that_it_replaces`, in `verdict`,
`evidence_names_its_release`. `a_storm_in_the_last_releases_soak_is_not_held_against_the_next` guards the other side.

**Cost.** Pinned canaries that always score a drop below the fleet can get a good quick fix recalled, if a storm began
in the last soak and still blows.
