# V18: a slow network at boot lets the detector start before the daemon has asked

**Seen.** By an independent check of [A1's units](A1-old-disk.md), under systemd. Another unit held up `network.target` for 40 s, and both places were put back. The detector started on a rolled-back version at 30 s, and ran it for 12 s.

**Cause.** The daemon's unit waits for the network. `detector-at-boot.service` counted its 30 s from the boot.

**Fix.** It counts them from the daemon's start, or from the failure of that.

**Test.** The second boot of `packaging/test/run` now has such a unit.

**Cost.** The detector waits for the network too, at boot. A boat that is set up already must take the new unit.
