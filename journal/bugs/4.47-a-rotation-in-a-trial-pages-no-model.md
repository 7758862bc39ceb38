# 4.47: a rotation during a config's trial sends a false `no_model`

**Found by** an independent check of recorded runs.

**Seen.** Shore said that a boat ran no model on `driftnet-config`, though its trial passed.

**Cause.** Until its first `activate` has answered, a node suspects that a detector has something withdrawn, and stops it after 20 s. On this track the answer waits for the trial.

**Fix.** The launcher has just verified what runs on the daemon's own tracks, so nothing is suspected there. That also covers the rollback of a newer version.

**Tests.** `a_rotation_during_a_trial_stops_nothing`.

**Cost.** None.
