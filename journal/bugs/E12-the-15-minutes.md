# E12: the 15 minutes are missed on many shared channels

**Seen.** On 17 of 40 drawn fleets before the other fixes and 19 after, on harsh air, and under any cap: see [the results](../../docs/results.md).

**Cause.** Hops that hear each other must take turns. On some fleets that alone takes too long: for `driftnet-lab fleet outposts --seed 1000015`, the bound on the lab's radio is 929 s for any protocol at all.
That proves nothing about the fleets that miss by less.

**Open.**

**Test.** `a_release_takes_15_minutes_at_most_on_harsh_air_or_under_a_cap` is expected to fail.
