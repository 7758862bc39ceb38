# A quick fix that names a new metric is measured against the release before it

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** Version 2 was still soaking on three canaries, and had raised their unwatched latency from 40 to 400.
Version 3 was rolled out with `--metric latency`, and was as slow. Shore signed 100%. Release 0.2.0 does the same.

**Cause.** `keep_what_was_better` (`verdict`, `logbook/baselines.rs`) finds no earlier mean for a metric that was not
watched, so the mean from the version in doubt stands.

**State.** Open, with no attempt yet. A baseline could keep every metric that `health` prints, and report only the
watched ones. Where there is no earlier mean, the boat should report no baseline, which holds the stage.

**Test.** `a_fix_with_a_new_metric_is_measured_against_the_sick_release`, in
`verify/open-bugs/test_successive_releases.py`, is expected to fail.
