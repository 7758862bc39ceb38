# A boat that lost a label fails every trial

**Found by** an independent check of the boat's core.

**How it showed.** A boat lost a track's label. Every later config then failed its trial, since "the detector gave no sign of running".

**Cause.** The boat stopped sampling a track that it no longer had the label for, while a trial waits for a score from every detector.

**Fix.** That of [14.2](14.2-a-boat-that-lost-its-label-is-dropped.md): a boat samples and reports every model that it has.

**Test.** `a_boat_that_has_lost_a_detectors_label_passes_its_trials`.
