# 20.32: caps that differ crippled a delivery (fixed)

**Found by** an independent check of the mesh and the boat.

**Seen.** After the manual's own config release, `share = 0.5`, 6 MB was far from crossing two hops at 360 s. It takes 181 s if shore has the cap too.

**Cause.** A boat refused a schedule with another duty, and that schedule's members ignored its asks.

**Fix.** A capped boat [joins such a schedule to listen](../329-a-capped-boat-visits-other-schedules.md), and then passes the release on under its own cap. That entry has the attempts that failed. On real daemons the 6 MB took 131 s, with a cap on all but shore.

**Tests.** `capped_boats_are_fed_by_a_shore_that_has_no_cap`, and `a_capped_boat_passes_on_no_schedule_without_its_cap_and_soon_leaves_one_that_brings_nothing`.

**Cost.** A false schedule can hold a capped boat that is getting nothing for a third of the time, 30 s at a stretch under a cap of 0.5. No format changed.

**The other way round.** A boat with no cap, whose only relays have one, now [visits their schedule too](../562-the-caps-slow-cases.md). The test is `a_boat_with_no_cap_is_fed_by_a_capped_relay`.

**Behind the least cap,** such a boat stalled on one seed of four, until it learnt to [wait at that schedule's pace](../651-many-probes-and-a-slow-visit.md). The test is `even_by_one_with_the_least_cap`.
A station with no cap also fills the air of its capped neighbours, as it always did.
