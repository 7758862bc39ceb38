# A sick version that a rolled-back fix interrupted is never recalled

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** Version 2 scored 0.10 on all eight boats. Before the verdict, version 3 was staged to all, and then
rolled back. Back on version 2, the boats gave no score for five minutes, and after that shore only alerted. Release
0.2.0 does not recall it either.

**Cause.** A revert calls `forget_troubles` (`verdict`, `logbook/mod.rs`), which drops the fall although it began on the
version that the boat returns to. `note_sample` waits for the detector to settle, and then dates the fall from before
the switch, which accuses nobody.

**State.** Open, with no attempt yet. The boat could keep the time of a fall with the version on which it began, and
take it up again on a return to that version. [Bug 6.5](6.5-weather-recalls-the-fallback.md) is the other side: a fall
that began on the rolled-back version must not accuse the fallback.

**Test.** `a_sick_fallback_is_never_recalled`, in `verify/open-bugs/test_successive_releases.py`, is expected to fail.
