# A good release that begins to print a score does not pass

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** `health` printed only a latency, which `--metric` watched. Version 2 printed a score as well. Its
stage did not pass, and extra draws took it to 87.5%. This is a regression: release 0.2.0 completes the rollout.

**Cause.** The score is an optional part of such a plan ([fix 5.9](5.9-the-score-is-not-watched.md)), and a missing
baseline holds a stage ([fix 5.1](5.1-a-boat-boots-into-a-release.md)). `does_without` (`verdict`, `measurements.rs`)
lets off only a boat that has never given a score, so `flaw` (`healthy.rs`) finds a score with no baseline.

**An attempt, which was not enough.** The test for healthy now lets a boat off an optional metric that has no baseline, if
it has one for another metric of the stage. `a_release_that_begins_to_give_a_score_is_judged_by_its_other_metrics` fails
without that and passes with it, on pinned canaries. But on real daemons, with boats drawn by lot, the rollout still stops
at 87.5%, since "their scores do not rule out a drop".

**Fix.** The lots had a copy of the demand. Both they and the test for healthy ask `does_without`, which lets a boat off
an optional metric that it did not give before its own stage. The first attempt's own branch is gone.

**Test.** `canaries_that_were_drawn_by_lot_may_begin_to_give_a_score`, in `verdict`, `a_boat_remembers_each_version`.

**Cost.** None.
