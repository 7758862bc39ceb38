# 29.20: with many tracks, a rotation drops the stage of a version in service

**Found by** an independent check at the limits.

**Seen.** With 15 added tracks and 133 stages, a rotation dropped the only stage of an old version that some boats were still to run. It
could not be staged again.

**Cause.** Each track had an equal part of the 2,000 places, and every stage of a recent release ranked above any of an older one.

**Fix.** All tracks share the places by need. The widest stage of each release that will be in service is always kept, even past 2,000, so a
thief cannot block a rotation by staging.

**Tests.** `a_rotation_keeps_the_stage_of_a_version_in_service_however_many_others_there_are`, with many tracks and with too many stages on
one.

**Cost.** None.
