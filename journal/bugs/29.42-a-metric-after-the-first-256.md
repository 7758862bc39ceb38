# A watched metric is not judged if `health` prints 256 others before it

**Found by** an independent check of sizes and limits, on real daemons.

**How it showed.** `health` printed 300 figures and the latency. A release that was ten times as slow went to nine boats of ten.

**Cause.** A boat keeps 256 metrics besides the watched ones, so it had no past of the latency when the stage named it. It was
content with a baseline of any one metric, and switched at once.

**Fix.** If a stage names a metric that the boat has not kept, and its last run of `health` gave more than it had room for, its open
baselines stay open for three slots and one more run. A canary does not switch until then. The controls measure for just as long,
so both sides have the same weather.

**Test.** `a_boat_awaits_a_baseline_of_a_metric_that_it_had_no_room_for`, in `verdict`, with 256 names and with 257.

**Cost.** Such a fleet's first canaries switch 70 seconds later with the default soak.
