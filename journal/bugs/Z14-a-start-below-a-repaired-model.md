# Z14: a boat starts below its last-known-good, though that is repaired

**Seen.** In the outside check's runs 5003 and 5016. A boat fell back from a corrupt model, repaired it, and was killed before it had returned to it. `recover` and the next start loaded the older version.
It never goes below what it last ran, and it returns once it meets a station.

**Cause.** Since [A22](A22-holds.md), a version that was left for corruption has the same mark as one that no longer loads. The repair leaves that mark, so the return is a move forward.

**Fix.** Such a version has a mark of its own. `recover` and the first load begin with it, and fall back again if it is still damaged. Under a hold, the daemon stays on the older one as before, and no hold is granted during that first load.
If the detector refuses it on its return, it gets the other mark.

**Tests.** `stations_survive::a_boat_that_fell_from_a_corrupt_model_starts_on_it_once_it_is_repaired`, and `with_no_hold_a_restart_begins_with_a_repaired_version`.

**Cost.** A new kind of mark, which an older program ignores. A start reads a model that is still damaged before it loads the older one.

**An independent check** saw both tests fail with the old mark. A hold just after a boot broke the fix: see [G3](G3-a-hold-undoes-recover.md).
