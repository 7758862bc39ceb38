# 12.13: a restored shore says nothing of a withdrawal, and drops the boat that still runs that version

**Found by** an independent check of rotations.

**Seen.** The backup was from before the stage. The restored shore entered no withdrawal, and did not list the boat that was away with that version.

**Cause.** Shore entered a withdrawal only for a version that its log knew to be staged, and a rotation drops the stages.

**Fix.** While it catches up, shore takes each withdrawn version above the one on trial to have been staged for any boat. A rotation names versions by a hash, so shore tries 64 numbers on either side of its newest. It misses a version that the fleet has moved past, and any that 0.2.0 withdrew.

**Tests.** `a_restored_shore_lists_a_boat_on_a_version_that_was_withdrawn_since_the_backup`.

**Cost.** A version that was never staged can raise `recalled`, and list every boat until it reports.
