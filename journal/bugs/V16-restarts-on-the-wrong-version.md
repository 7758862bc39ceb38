# V16, V17: restarts were counted on the wrong version

**Seen.** By an independent check of [V9's first fix](V9-restarts-that-shore-does-not-hear-of.md), in the lab. Version 2 restarted far boats each 15 s. Version 3 was then staged for all, and was too large to reach any.
Version 3 was recalled too (V16). If the restarts began before any boat had said that it ran version 2, that was never recalled (V17).

**Cause.** A boat on the version on trial sent an early report, and no start notice. That report names no version. So shore counted the restart on whichever version it had last heard of, and held it against any stage that included the boat.

**Fix.** Every start sends a notice first, which names the version. A staged boat's restarts count against a version only once it has been heard to run that. One that crashes as it loads a version still says so itself.

**Tests**, in `silence_and_restarts_hide_no_sickness`: `a_release_that_no_boat_has_run_is_not_blamed_for_restarts_that_began_just_before_its_stage` and the next.

**Cost.** One more short report for each such start.
