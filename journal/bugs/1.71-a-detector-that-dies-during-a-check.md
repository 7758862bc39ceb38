# 1.71: a detector that dies during a `check` is said to run, and is not reloaded

**Found by** an independent check of the mesh and the boat.

**Seen.** A `check` took 280 s. The detector died as it began, and 220 s later `status` still named its version, and nothing had been loaded.

**Cause.** `health` did not run during any change of version, though a `check` leaves the detector alone. And no reload could begin until the change had ended. That also put off the reload which follows a leftover command of another user's.

**Fix.** `health` runs during a `check`, and a move that has not begun to load gives way to a reload. See [327](../327-health-beside-a-check.md).

**Tests.** `a_detector_that_dies_during_a_check_is_reloaded_but_that_ends_the_check_only_once`.

**Cost.** A `check` that itself silences the detector for three minutes is run twice. A detector that dies during that second run is not said to run, but is reloaded only when the `check` ends.
