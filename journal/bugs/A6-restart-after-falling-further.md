# A6: a restart after falling past a fallback left no model

**Seen.** Version 2 no longer loaded, and the boat ran 1. After a power cut it tried 2 for ever.

**Cause.** That 2 had been passed over was only in memory.

**Fix.** It is a mark, saved before the older version's. A start and `recover` begin with the version that the boat fell to, and going back up is a move forward, whose crashes are counted. If that
fails, the version stays a fallback: it used to be given up, which the swarm had to excuse.

**Tests.** `a_restart_begins_with_the_version_that_it_had_fallen_to`, in `a_boat_steps_only_where_it_may`.

**Cost.** A new kind of mark, which an older program ignores. Such a version gets one more try after each start.

**An independent check** had a boat fall past two versions under a hold, and killed it three times, alone, with `recover` between. Each start loaded the factory version, and it went back up once the detector would load and the hold had ended.
