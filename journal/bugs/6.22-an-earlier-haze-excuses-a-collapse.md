# An earlier haze keeps a collapse from being recalled

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** A haze took eight boats from 0.95 to 0.90 on version 2. Version 3, which they already held, was
staged to all with a soak of 60 s, and scored 0.10. It was not recalled in 300 s. Release 0.2.0 does the same.

**Cause.** `begin_soak` (`verdict`, `logbook/mod.rs`) carries a fall across a switch as one that began before it,
whatever its depth. The fall was measured from version 2's baseline, and only a sample between the stage and the switch
would have ended it.

**State.** Open, with no attempt yet. A fall could name the baseline from which it was measured, and be carried over
only if the boat was also low against the new stage's baseline. A storm that spans a switch must still be excused.

**Test.** `an_earlier_haze_keeps_a_collapse_from_being_recalled`, in `verify/open-bugs/test_successive_releases.py`, is
expected to fail.
