# A light haze passed canaries that had collapsed

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** Three pinned canaries fell from 0.95 to 0.10, and the other nine boats to 0.91. Shore signed 100%.

**Cause.** Shore counted how many other boats had fallen, whatever the size or the metric, and took that as proof that
the canaries were well.

**Fix.** Weather excuses only what it cost the nearest unstaged boats. For a recall or an alert, another boat shares the
fall only if it is in the same metric, and at least a quarter as large.

**Tests.** `weather_excuses_no_more_than_it_cost_the_other_boats`, in `verdict`, `healthy_must_be_shown`.

**Cost.** See [entry 270](../270-healthy-is-shown.md).
