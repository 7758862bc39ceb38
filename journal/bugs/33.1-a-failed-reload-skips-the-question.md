# 33.1: one failed reload let a boat switch without asking

**Found by** two independent checks on real daemons, one of switching and one that recorded every command.

**Seen.** A boat on a survey line restarted its daemon. The `activate` that reloads the old version failed once, and left the detector
running. The boat loaded the staged version at once, although `may_switch` had only ever said no.

**Cause.** `must_ask` took a failed `activate` to mean that the detector had no model.

**Fix.** The question is skipped only if the detector surely has nothing, or the switch replaces a forbidden model. See [830](../830-what-the-detector-has.md).
The lab's checker excused a switch after any failed load or restart, and no longer does.

**Tests.** `a_detector_that_fails_to_reload_may_still_be_at_work`. The older test `a_boat_with_no_model_running_does_not_ask` demanded the
bug: its detector kept running version 2 throughout. `a_boat_whose_detector_is_stopped_does_not_ask` replaces it, with a detector that truly has no model.

**Cost.** A boat whose detector is down for good also waits for a safe moment, or for a waiver.
