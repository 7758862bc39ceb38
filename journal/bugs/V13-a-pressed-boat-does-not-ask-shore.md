# V13: a boat that is pressed for a load does not wait for shore

**Seen.** By an independent check of [Z16's fix](Z16-a-neighbour-that-knows-no-better.md). Two neighbours had both places put back, and one had shore in range, in a fade. The other told it of the rollback of a newer version,
and knew nothing of its fallback's. It loaded that fallback 2 or 3 s after its start: in 12 starts of 60 if it had run the newer version, and in up to 5 if it had not.

**Cause.** A fallback at a start [waits up to 8 s for agreement](N1-revert-at-a-start.md), but a boat's agreement was still enough for that.

**Fix.** It waits until the boat is sure of its records, as any first load does, or for those 8 s.

**Tests.** `a_rollback_outlives_either_place::even_if_that_boat_knows_the_rollback_of_a_version_that_never_came`, and the one after it.

**Cost.** Out of shore's range, a boat that hears a rollback in its first 20 s has its fallback up to 8 s later, and its detector is stopped after 3 s. The factory version never waits.

**It was not enough.** A fade of over 8 s still let the load through. The two tests above first demanded that no start of 150 should load it, and seeds 74 and 61 still did, after 9 s. They were eased to allow that.

**An independent check** played three such stories on both radios, with 300 fresh seeds each. In fades of 2 s, 21 starts of 1,800 still loaded the version, where 35 of 360 had before the fix.

**Second fix.** The fallback waits on past the 8 s, to about 18 s after the start, while all of these hold. The two tests are as strict again as they were written.

- No boat in range has a way to shore of its own. So far boats of a fleet that is in contact wait no longer than before.
- None has just shown other records. `a_station_that_never_agrees_keeps_no_rolled_back_model_on_and_no_fallback_off` demands a fallback in 10 s beside such a boat.
- The revert began in this run. Otherwise nobody knows how much of its time is left, and a daemon that keeps restarting would never load.
- One more verification, and the slowest load that this boat has seen, would end by 26 s after the start. A load of over 6 s is noted in `data/slowest-load`.

A boat cannot tell that both places were put back, so the rule cannot be kept for such boats alone.

**Its tests.** `even_in_a_fade_that_takes_most_of_its_twenty_seconds`, and for the limits `that_wait_leaves_a_slow_detector_the_time_that_it_needs` and the two after it.
Under six shifts of the dice, the two strict tests had no such load in 1,800 starts.

**Its cost.** On an island, a boat that hears a rollback in its first seconds has no model for up to 17 s, where it was 6. A liar that agrees, or takes shore's name, can cause that where no other boat has a way to shore.
A load that is over 10 s slower than any before then misses the 30 s, with the bad model off. One new file, which older programs ignore.

**What is left.** A longer fade, or one of over 8 s where one of those does not hold. `however_long_shore_is_in_a_fade` is expected to fail. To the boat, a fade is the same as having no shore in range,
and there it must load in time. So no wait that keeps the 30 s outlasts every fade.

**The second fix was attacked** in the lab, with 400 drawn stories of a rollback just after a start: slow disks, islands, misbehaving detectors, a second rollback and kills. No boat loaded a version that it should not have.
In 67 a fallback came late, with the bad model off, and in 62 before the fix. Seven of the newly late had repeated kills, which is [Z33's](Z33-a-start-into-a-revert-does-not-listen.md) cost.
