# 4.102: one failed load undoes a step back

**Found by** an independent check of boats and upgrades.

**Seen.** A boat had rejected a sick version. After a reboot its detector was not up for the first `activate`, and the boat returned to the sick version and began its test again.

**Cause.** Any refusal counted as proof that the old version cannot run.

**Fix.** A refusal counts so only if the detector has just run the newer version. Otherwise the boat keeps trying the old one. After five refusals, which take 75 s, it tries the sick one too, since that is better than no model. If that loads, the old one has one more try, which decides.

**Tests.** `a_detector_that_is_down_does_not_undo_it` and `an_old_version_that_no_longer_loads_does`.

**Cost.** If the old version really cannot load after a restart, the boat has no model for some minutes. After a long outage, the sick one can run for the length of one load.
