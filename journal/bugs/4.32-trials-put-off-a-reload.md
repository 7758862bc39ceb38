# Trials put off the reload of a dead detector

**Found by** an independent check of the boat's core.

**How it showed.** A detector died as a harmless config was staged. It was reloaded after 522 s instead of 180, and the config was recalled.

**Cause.** Each trial restarted the daemon twice, and each restart began the three minutes again.

**A false all-clear.** The check's script passed after [the changes to trials](../267-counts-that-rescue-a-boat.md), with no fix of its own, and we deleted its expected failure. A daemon takes a silent detector out of the handover only after 15 s, and one on trial never does. So a detector that died just before a trial, or during it, was still handed over as sound, and the count began again.

**Fix.** The handover carries since when `health` has given no score, and a daemon that skips `activate` goes on counting from there. A score ends the count, so a config whose `health` is broken costs no reload.

**Test.** `a_trial_does_not_put_off_the_reload_of_a_dead_detector`.

**Cost.** None. A daemon of 0.2.0 that runs in between drops the count.
