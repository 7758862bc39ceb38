# The forecast took a late start for a slow pace

**Found by** CI, on the new dice of [6.40](6.40-one-power-cut-delays-a-switch.md).

**How it showed.** The far boats of a line began some 15 s late, and then gained at the usual rate. The forecast was 24% too late.

**Cause.** A boat's period was its whole time over its chunks, so an early delay was multiplied by all that remained.

**Fix.** Shore keeps each boat's first reading. On a channel, the pace since then tells how late each hop began. That time is
left out of the periods there and beyond. The worst error of 24 seeds is 14%, for 24%.

**Tried first.** Timing each boat from its own first report gave 23%, since the far boats had reported only once.

**Test.** `when_only_the_boats_near_shore_have_been_heard`, in `sim`, unchanged.

**Cost.** Two numbers for each boat at shore.
