# 8.31: an old follower ends a pause

**Found by** an independent check of restored shores.

**Seen.** A repeated `rollout` at a follower on 0.2.0 ended a pause, though an upgraded shore led.

**Cause.** The shore that takes an order writes its entry. On 0.2.0 that entry lacks the mark which [keeps a pause](../310-a-pause-belongs-to-a-version.md), so every shore replays it as ending the pause.

**Open.** No fix was attempted. `a_repeated_rollout_at_an_old_follower_ends_a_pause`, in `verify/open-bugs`, is expected to fail. Reading every beginning as keeping the pause would make a log of 0.2.0 replay to another state than it had.
