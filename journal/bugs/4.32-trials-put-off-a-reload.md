# Trials put off the reload of a dead detector

**Found by** an independent check of the boat's core.

**How it showed.** A detector died as a harmless config was staged. It was reloaded after 522 s instead of 180, and the config was recalled.

**Cause.** Each trial restarted the daemon twice, and each restart began the three minutes again.

**Fix.** It had none of its own. The check's script has passed since [the changes to trials](../267-counts-that-rescue-a-boat.md) and to [the record of the detectors](../260-the-record-of-the-detectors.md), and we did not trace which of them decides it.

**Test.** The project has none for this story yet.
