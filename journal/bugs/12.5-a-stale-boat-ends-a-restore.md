# 12.5: a stale first boat lets a rotation withdraw a release

**Found by** an independent check of restores.

**Seen.** The only boat in range had been away since the backup. A rotation from shore's export then withdrew the version that the other boat ran.

**Cause.** The first boat was trusted to know everything.

**Fix.** Shore needs [the proof](../303-when-a-restore-has-caught-up.md) from most boats, and marks its exports until then.

**Tests.** `a_restore_ends_once_most_boats_have_reported_and_none_names_a_later_version`.

**Cost.** After a restore, a fleet of which half is away needs `driftnet vouch`.
