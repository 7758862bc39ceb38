# `--metric NAME:off` is confirmed for a metric that nothing watches

**Found by** a review of a version's settings, and confirmed with a whole shore.

**How it showed.** With `lag` watched, `--metric lga:off` was confirmed, and `lag` went on judging the version.

**Cause.** Shore checked the names of boats in an order, and not those of metrics.

**Fix.** Shore refuses a name that neither the version's settings nor any of its stages has had, and lists what it watches. The
same order can still be given twice. The names for `--pin` and `--exclude` were checked already.

**Test.** `only_a_metric_that_the_version_has_watched_can_be_switched_off`, in `parts`. It fails without the fix. The random
orders of `whatever_orders_and_restarts_come_each_stage_has_what_was_last_named` now switch off only a watched metric.
