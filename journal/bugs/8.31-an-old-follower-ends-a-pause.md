# 8.31: an old follower ends a pause

**Found by** an independent check of restored shores.

**Seen.** A repeated `rollout` at a follower on 0.2.0 ended a pause, though an upgraded shore led.

**Cause.** The shore that takes an order writes its entry. On 0.2.0 that entry lacks the mark which [keeps a pause](../310-a-pause-belongs-to-a-version.md), so every shore replays it as ending the pause.

**Open.** No fix was attempted, and there is no test. Reading every beginning as keeping the pause would make a log of 0.2.0 replay to another state than it had.
