# 38.2: a fall in the radio's rate breaks a cap (partly open)

**Found by** a simulation that looked for the mistake of [38.1](38.1-a-slow-radio-drowns-vessel-control.md) elsewhere.

**How it showed.** Under a cap of a half on a silent channel, the rate halved in mid-delivery. One station was then busy for 75% of
ten seconds, and 8 MB took 3,469 s to reach 150 boats.

**Cause.** A capped schedule is timed once. Slower symbols queued, and went in the cap's rests. Listeners called them late, each turn
took that for a rival and gave up, and the floor took over.

**Fix.** A capped sender whose symbols are called late has its listeners [time them](../920-the-true-rate.md). It then leaves out each
symbol that would queue, and the rounds grow to match. On a strip of 30 boats, 5 MB took 864 s, where they had not arrived in 1,800.

**Tried first.** Sparse marks after a complaint did nothing, since a turn gives up after about 30 symbols, which had one mark.

**Still open.** Two runs on that strip reached 46% and 55% of the air. Presumably the excess comes before the senders have been timed, which has not been traced.
Timing every capped turn from its start was not tried.

**Test.** `and_never_over_it` is expected to fail, and `a_capped_delivery_goes_on_near_its_cap_when_the_radios_fall_back` is its ceiling.

**Cost.** At most once a minute, a complaint brings 24 marks and a few signed answers.
