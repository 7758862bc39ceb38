# 4.9: a second failure hides the first

**Found by** the swarm, on seed 3200000102.

**Seen.** A good version and then a broken one failed around one outage of the detector, and the good one was never
tried again.

**Cause.** `Retries` remembered one failure.

**Fix.** It keeps one for each version.

**Tests.** `a_broken_version_that_fails_in_the_same_outage_does_not_hide_the_good_one`.

**Cost.** None.
