# A metric that is named late blames the weather on the canaries

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** A good version passed at 25%, and the latency then rose on every boat. The order that went on to 100%
named the latency. The three canaries were called unhealthy, and the rollout did not complete.

**Cause.** [Fix 6.28](6.28-a-late-metric-stops-the-rollout.md) gave the canaries a baseline from before their switch. No
other boat had one from that time, so none could show the weather.

**Fix.** That half of 6.28 is undone. Giving the other boats such a baseline too was considered, but at 100% they run
the release, and shore takes only unstaged boats as witnesses of the weather.

**Test.** `a_metric_that_is_named_late_does_not_blame_the_weather_on_the_earlier_boats`, in `verdict`,
`a_boat_remembers_each_version`. It fails without the fix.

**Cost.** Part of 6.28 is open again.
