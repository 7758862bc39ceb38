# A metric that is first named after 50% keeps a good rollout from completing

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** A good version had passed at 50%. The order that took it to 100% named a latency, and the rollout did
not complete. Release 0.2.0 does the same.

**Cause.** A boat that switched before the metric was named can have no baseline for it, and is excused. `result`
(`verdict`, `healthy.rs`) leaves it out of the boats in contact, but still counts it among all the boats, of which more
than half must be well.

**State.** Open, with no attempt yet. Such a boat could count as well if it is well in the metrics of its own stage,
with a majority of the later boats demanded for the new metric.

**Test.** `a_metric_named_after_half_the_fleet_stops_the_rollout`, in `verify/open-bugs/test_metrics.py`, is expected to
fail.
