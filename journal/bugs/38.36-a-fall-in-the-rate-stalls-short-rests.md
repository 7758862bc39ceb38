# 38.36: a fall in the radio's rate stalls a delivery that has short rests (open)

**Found by** an independent check of deliveries beside other traffic, on real daemons.

**Seen.** Under a cap and beside other traffic, the radios fell to half of their rate in mid-delivery. The delivery all but stopped for the 230 s that were watched, in 6 runs of 7, and in 5 of 5
with gates. No alert came. Before [short rests](../930-one-set-of-rests.md) it went on.

**Likely cause.** Every turn ends in its slow start, with `no_clear_air`. So no sender is timed, and the rests stay short.

**Not tried.** The coordinator could return to long rests when its turns keep ending so.

**Test.** `a_capped_delivery_goes_on_beside_other_traffic_when_the_radios_fall_back` is expected to fail. On three seeds its delivery does end, after four times as long as with no fall.
