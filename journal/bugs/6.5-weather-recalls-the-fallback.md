# A rollback in poor weather recalled the fallback too

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** The weather settled at 0.85, and version 3 was rolled back by hand. Six minutes later shore recalled
version 2, with no change in any score.

**Cause.** A revert began a new soak against the old baseline. With no other boats, any fall within a soak recalls.

**Fix.** A boat remembers how long it ran each earlier version, and goes on from there. That is stored after the fields
that 0.2.0 knows, which ignores it. A boat that has been low since before a revert says so, as does one that is retried
after a late fall.

**Tests.** `weather_around_a_rollback_does_not_recall_the_fallback`, in `verdict`, `evidence_names_its_release`.
`the_time_on_a_fallback_outlasts_a_newer_version_and_a_restart`, in `protocol`.

**Cost.** A few bytes on the disk.

**What is left.** A version that the boat left under 0.2.0, or skipped, begins a soak on a revert. A front that arrives
in that soak can still recall it.
