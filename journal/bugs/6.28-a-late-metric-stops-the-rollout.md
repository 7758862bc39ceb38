# A metric that is first named after 50% keeps a good rollout from completing

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** A good version had passed at 50%. The order that took it to 100% named a latency, and the rollout did
not complete. Release 0.2.0 does the same.

**Cause.** A boat that switched before the metric was named can have no baseline for it, and is excused. `result`
(`verdict`, `healthy.rs`) leaves it out of the boats in contact, but still counts it among all the boats, of which more
than half must be well.

**Fix.** A boat takes the baseline of such a metric from its last minutes on the version before ([entry
312](../312-a-boat-remembers-each-version.md)). One that cannot, as on 0.2.0, leaves both counts if it is well in its
other metrics, so most of the later boats must show the new one.

**Tests.** `a_metric_that_is_named_after_a_boat_has_switched_is_judged_on_it_too` and
`the_later_boats_answer_for_a_metric_that_the_earlier_have_no_baseline_of`, in `verdict`,
`a_boat_remembers_each_version`.

**Cost.** None.

**What is left.** If only the earlier boats are sick in the new metric, the stage is held and not recalled, since the
other boats have no baseline from that time. If no boat has a baseline, the stage waits for `promote`.

**Partly undone.** The baseline from the version before caused [6.51](6.51-a-late-metric-blames-the-weather.md), and is
gone. A good rollout still completes, since the later boats answer for the metric. But the earlier boats are not judged
by it, so a stage passes if only they are sick in it, and the first test above is an expected failure. A metric that is
named after every boat has switched holds the stage until `promote`.
