# 1.4: after a failed start had run `stop`, nobody started the detector

**Seen.** By independent checks of upgrades and of the boat. A program on trial could not open the data folder, and ran `stop`. The detector was still off after 200 s, while boat and shore said that it ran.

**Cause.** That `stop` went past the handover, so the next daemon skipped its `activate`.

**Fix.** The handover is read before the start, and the track is taken out of it, here and at the launcher, before `stop` runs. A track is also taken out while a `stop` is owed, and once its detector has gone silent. Before, a rollback took it out only once that was saved, which on a hung disk is never.

**Not taken.** Clearing the handover at every start would reload the detector after each release that crashes or freezes.

**Test.** `a_detector_that_a_failed_start_has_stopped_is_started_again`.

**Cost.** None. Where the daemon that fails is a packaged one of 0.2.0, only a new package mends it.
