# A trial with three metrics hides the sickness of the version that the fleet runs

**Found by** an independent check of sizes and limits, on real daemons.

**How it showed.** Version 2 was watched by its latency. Version 3 was staged on one boat with three other metrics. The latency of
version 2 then rose tenfold on all its boats, with no recall and no alert.

**Cause.** A report has room for four metrics, and a boat filled that from the newest release down.

**Fix.** The metrics of the version that the boat runs come first, and are chosen again at each load. That alone would leave the
controls of the new version without one of its metrics. So shore refuses a stage whose metrics do not fit beside those of a version
that one of its boats runs, or that is the newest staged for one. A stage that names no new metric is never refused, so no rollout
stops halfway, and the older version can be staged again with fewer.

**Tests.** `a_boat_reports_the_metrics_of_the_version_that_it_runs_before_any_other` in `verdict`, and
`two_versions_in_use_watch_four_metrics_between_them` in `parts`.

**Cost.** An order that 0.4.0 took, and then could not carry out, is now refused.
