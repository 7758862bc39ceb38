# Z14: a boat starts below its last-known-good, though that is repaired

**Seen.** In the outside check's runs 5003 and 5016. A boat fell back from a corrupt model, repaired it, and was killed before it had returned to it. `recover` and the next start loaded the older version.
It never goes below what it last ran, and it returns once it meets a station.

**Cause.** Since [A22](A22-holds.md), a version that was left for corruption has the same mark as one that no longer loads. The repair leaves that mark, so the return is a move forward.

**Open.** No fix has been tried. `stations_survive::a_boat_that_fell_from_a_corrupt_model_starts_on_it_once_it_is_repaired` is expected to fail.
