# 40.3: a build that ended the daemon kept the boat from its sound model

**Found by** an independent check that capped the daemon's memory, and sent a release of 16,000 small files.

**Seen.** After a reboot out of range, the daemon died within a second of each start, 55 times in two minutes. The detector never got a model.

**Cause.** A build began at once, and the first load only after 20 seconds of listening.

**Fix.** After three short runs in a row, a start builds nothing but repairs until the detector has been given a model. If that run is short too, the
next builds first again, and so on in turn. To put every build behind the first load would keep a boat whose model ends the daemon from ever building the next.

**Test.** `a_build_that_keeps_ending_the_daemon_leaves_the_boat_its_model`.

**Cost.** None on a boat that does not keep restarting. The build still ends the daemon, and with it any detector that is the daemon's own child, unless the launcher runs.
