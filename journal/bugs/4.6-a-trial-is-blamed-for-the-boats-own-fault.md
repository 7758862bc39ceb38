# 4.6: a trial is blamed for the boat's own fault

**Found by** an independent check of the boat's core.

**Seen.** With no room for `slots.json`, or a dead detector, a harmless release failed three trials and was recalled.

**Cause.** Every failed trial counted.

**Fix.** Either place can commit a trial. If both refuse, or a detector is down on the old release too, the daemon has
the launcher forget the attempts, and rests for 100 s.

**Tests.** `a_trial_is_not_counted_if_the_disks_are_full_or_the_detector_is_down_without_it_too`.

**Cost.** Such a boat goes on trying, every few minutes, for as long as its fault lasts.
