# 4.50: a config that drops the score passes its trial

**Found by** an independent check of upgrades and keys.

**Seen.** A config's `health` printed `scor=0.9`. It was kept, and shore then recalled the good model.

**Cause.** A trial took any metric for a sign of life.

**Fix.** The daemon before the trial notes which of the score and the stages' metrics it gets, and the trial needs each of them. That alone did not pass the check's script, since the samples of the failing trial were enough for the recall. So they do not count against the model. See [319](../319-a-trial-needs-a-control.md).

**Tests.** A fourth case in `from_a_config_that_breaks_one_of_the_detectors_commands`.

**Cost.** No release can drop the score and keep `health`. A trial for which 0.2.0 asks has no such note.
