# V18: a slow network at boot lets the detector start before the daemon has asked

**Seen.** By an independent check of [A1's units](A1-old-disk.md), under systemd. Another unit held up `network.target` for 40 s, and both places were put back. The detector started on a rolled-back version at 30 s, and ran it for 12 s.

**Cause.** The daemon's unit waits for the network. `detector-at-boot.service` counted its 30 s from the boot.

**Fix.** It counts them from the daemon's start, or from the failure of that, and waits two minutes at most for either. A plain `After=` left a boat with no detector if the network never came, as an independent check found.

**Test.** The second boot of `packaging/test/run` now has such a unit.

**Cost.** The detector waits for the network too at boot, for up to 150 s. After that it starts unasked, as before. A boat that is set up already must take the new unit.

**An independent check** booted the last form of the unit. With the network 70 s late, the detector never had the rolled-back version. With no network at all it started on `current` at 150 s, and at 30 s if the daemon could not start.

**An independent check** booted it with no network. Alone, the detector started at 150 s. Of three that were booted side by side, one had none after 165 s.

**Traced.** Containers that are booted side by side with `--keep-unit` share their control groups, and one removes a group as another is about to use it. The unit's last command then failed to start (219/CGROUP), and that was ignored.
With the waits cut to 4 s, 9 such boots of 75 had no detector, each for that reason. A boat has no such neighbour, but any failure to run one of the unit's commands left it with no detector for as long as the daemon did not start.

**Second fix.** The unit no longer ignores that, and has `OnFailure=detector.service`. The fourth boot of `packaging/test/run` makes it fail. That fails on the earlier unit. Of 75 more boots side by side, all had a detector, though the same fault struck.

**The second boot's test** was run on the unit from before the first fix, and failed: the detector had the rolled-back version for 12 s.
