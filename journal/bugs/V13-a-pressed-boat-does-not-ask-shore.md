# V13: a boat that is pressed for a load does not wait for shore

**Seen.** By an independent check of [Z16's fix](Z16-a-neighbour-that-knows-no-better.md). Two neighbours had both places put back, and one had shore in range, in a fade. The other told it of the rollback of a newer version,
and knew nothing of its fallback's. It loaded that fallback 2 or 3 s after its start: in 12 starts of 60 if it had run the newer version, and in up to 5 if it had not.

**Cause.** A fallback at a start [waits up to 8 s for agreement](N1-revert-at-a-start.md), but a boat's agreement was still enough for that.

**Fix.** It waits until the boat is sure of its records, as any first load does, or for those 8 s.

**Tests.** `a_rollback_outlives_either_place::even_if_that_boat_knows_the_rollback_of_a_version_that_never_came`, and the one after it.

**Cost.** Out of shore's range, a boat that hears a rollback in its first 20 s has its fallback up to 8 s later, and its detector is stopped after 3 s. The factory version never waits.

**What is left.** A fade of over 8 s still lets the load through: `however_long_shore_is_in_a_fade` is expected to fail. The two tests above first demanded that no start of 150 should load it, and seeds 74 and 61 still did, after 9 s.
They now allow that. A longer wait would keep every far boat's revert waiting as long, with its detector stopped, and no wait that fits in the 30 s outlasts every fade.

**An independent check** played three such stories on both radios, with 300 fresh seeds each. In fades of 2 s, 21 starts of 1,800 still loaded the version, where 35 of 360 had before the fix.
