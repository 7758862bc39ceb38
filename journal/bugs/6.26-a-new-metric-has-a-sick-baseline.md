# A quick fix that names a new metric is measured against the release before it

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** Version 2 was still soaking on three canaries, and had raised their unwatched latency from 40 to 400.
Version 3 was rolled out with `--metric latency`, and was as slow. Shore signed 100%. Release 0.2.0 does the same.

**Cause.** `keep_what_was_better` (`verdict`, `logbook/baselines.rs`) finds no earlier mean for a metric that was not
watched, so the mean from the version in doubt stands.

**Fix.** A boat keeps the mean of every metric that `health` printed on each version that it left without doubt ([entry
312](../312-a-boat-remembers-each-version.md)). So the earlier level is there, however many quick fixes come between.

**Test.** `a_fix_that_names_a_new_metric_is_measured_against_the_last_version_that_passed`, in `verdict`,
`a_boat_remembers_each_version`.

**Cost.** Six bytes on the disk for each metric and version, for up to eight versions. A boat on 0.2.0 still has the
bug.
