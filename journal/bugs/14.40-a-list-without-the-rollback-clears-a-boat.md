# A boat that hears a list, but not the rollback, is cleared and then loads the version

**Found by** an independent check of the record of clients' requests.

**How it showed.** Version 2 was staged and 3 only published. A boat in its `check` of 2 caught one list after the
rollback, answered it, and loaded 2. `status` gave the all-clear.

**Cause.** A report names the newest release that the boat knows, and not the one that it is about to load.

**Fix.** Where the two differ, the report names both, and a boat that is bound for a forbidden version is not cleared.
The number travels in a field that is unused while a model runs, so shores on 0.2.0 read the report as before. A boat on
0.2.0 cannot say it.

**What else was tried or considered.** Reporting the staged version as the newest would hide how much of the newer one
the boat holds, and so spoil the forecast.

**Test.** `a_newer_release_does_not_hide_that_a_boat_is_bound_for_the_version`.

**Cost.** One byte in such a report.
