# 40.45: a repeated stage ends the alert, although its boats cannot be judged

**Found by** an independent check of the fix of [40.10](40.10-a-paused-version-is-not-recalled-after-a-rotation.md), which caused it, with boats on 0.4.0.

**Seen.** A rotation voided a paused version's stage. All five canaries then scored 0.2 for 330 s, with no recall and no alert. Before that fix there was
no recall either, but `stage_voided` stood.

**Cause.** Shore repeats a paused version's stage so that it can judge the boats that run it, and that ends the alert. But a boat on 0.4.0 has dropped
its baselines with the stage, so nothing was gained.

**Fix.** Shore repeats such a stage only if most of the boats that have taken the version keep their baselines. Otherwise the stage stays void, and the alert stands.
We did not ask it of all, since one old or captured boat would then keep every other from being judged.

**Test.** `but_the_alert_stays_if_most_boats_that_run_it_are_too_old_to_keep_their_baselines`.

**What is left.** Old boats that are a minority go unjudged with no alert, as do those of a version that is not paused. Shore counts only the boats whose
reports it has.
