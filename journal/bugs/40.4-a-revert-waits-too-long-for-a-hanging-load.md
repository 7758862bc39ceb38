# 40.4: a revert that waits for a hanging load is late on a slow disk (open)

**Found by** an independent check of what a boat runs, with a model of 600 MB on a disk that reads 30 MB/s.

**Seen.** Version 2 was rolled back just as the `activate` of version 3 began to hang. The detector was stopped at 20 seconds, and version 1 loaded at 35.

**Cause.** The boat takes the time that it can spare from its last verification of a fallback. That one came from the cache, so the cold read began only after 15 seconds.

**Not tried.** The fallback could be verified once after 3 seconds in every such revert, to learn the true speed. That changes the path of a revert, and
shares the disk with a load that may only be slow.

**Expected to fail.** `a_revert_that_waits_for_a_hanging_load_is_in_time_on_a_slow_disk`.
