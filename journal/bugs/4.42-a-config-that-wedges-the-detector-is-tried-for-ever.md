# 4.42: a config that wedges the detector is tried for ever

**Found by** an independent check of upgrades at sea.

**Seen.** A config's `activate` left the detector unable to start for 30 s. The old config worked before every trial, yet
the boat never gave up, and each trial was an outage.

**Cause.** The fix of 4.6 looked at the detector once, soon after the return, and struck off all trials if it was down.
It took the trial's own damage for the boat's fault.

**Fix.** The memo `trials` says whether every detector ran just before the trial, by the measure that the trial uses. If so,
the boat neither excuses nor repeats the trial until they run again, and it counts. After ten minutes or a reboot, a
detector that is still down is the boat's own fault, and bars no trial. Only to look later would have needed no memo, but
would have slowed every boat whose detector is dead and whose mend is on trial.

**Tests.** `for_good_from_a_config_that_knocks_the_detector_out_for_a_while`.

**Cost.** If a detector dies by itself during a trial, the next trial of that release is ten minutes later.

**A second fix.** A release that knocked a detector out for over ten minutes was still tried for ever, since each trial came before the
recovery and began it again. So the wait grows fourfold with each trial that begins on a dead detector, up to a day, and soon outlasts the recovery.
To wait for good would strand a boat whose crew has changed the detector to suit the release. A newer release never waits.
The test is `the_wait_for_a_detector_comes_to_outlast_a_recovery_of_two_hours`, on the count alone: no test runs daemons for that long.
