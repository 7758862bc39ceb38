# Trials put off the reload of a dead detector

**Found by** an independent check of the boat's core.

**How it showed.** A detector died as a harmless config was staged. It was reloaded after 522 s instead of 180, and the config was recalled.

**Cause.** Each trial restarted the daemon twice, and each restart began the three minutes again.

**Open.** It has had no fix of its own. The check's script passed after [the changes to trials](../267-counts-that-rescue-a-boat.md), so we deleted its expected failure. That was hasty: the script shows the fault again since the later changes to repeated trials (4.40 to 4.42), and we have not traced why.

**Test.** `trials_put_off_the_reload_of_a_dead_detector`, in `verify/open-bugs/test_trials.py`, is back, and is expected to fail.
