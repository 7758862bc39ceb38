# Each restart of shore begins the 15 minutes of `unreverted` again

**Found by** an independent check of clients and connectors.

**How it showed.** Shore restarted at minute 10. At minute 18 there was no notification, and the page from Prometheus
was only pending.

**Cause.** The time at which a boat was first listed was not saved, and a failed scrape reset the rule's `for`.

**Fix.** That time is saved with the route's other state. The rule looks at the last value within ten minutes, so it
outlasts a gap.

**Test.** `a_restart_does_not_put_that_off`. No test restarts shore under Prometheus.
