# 38.2: a fall in the radio's rate breaks a cap (open)

**Found by** a simulation that looked for the mistake of [38.1](38.1-a-slow-radio-drowns-vessel-control.md) elsewhere.

**How it showed.** Under a cap of a half on a silent channel, the rate halved in mid-delivery. One station was then busy for 75% of
ten seconds, and 8 MB took 3,469 s to reach 150 boats.

**Cause.** A capped schedule is timed once. Slower symbols queued, and went in the cap's rests. Listeners called them late, each turn
took that for a rival and gave up, and the floor took over.

**Tried.** A capped sender whose symbols are called late has its listeners [time them](../920-the-true-rate.md), and then leaves out each
symbol that would queue. On a strip of 30 boats, one seed kept the cap and took 864 s for 5 MB. Another reached 55% of the air and took 2,065 s, because
a turn gives up after a few dozen symbols, which are too few to time. It also changes every capped run that has a complaint, so it was taken out.
[The patch](../921-timing-under-a-cap.patch) applies to the commit that added it.

**To try next.** Have that trial hold back every other symbol from the first complaint on, so that the turn lasts until it has been timed.

**Test.** `a_cap_on_a_silent_channel_holds_when_the_radios_fall_back_in_mid_delivery` is expected to fail. Beside other traffic every turn is timed, and
`nor_one_under_a_cap` holds.
