# P2: a stage of shore's own leaves after a pause (open)

**Seen.** By an independent check, on real daemons. Both of shore's places hung just as it saved a stage. `pause` exited 6, and status showed the rollout paused at 0%.
When the disks came back, the stage went out, and every boat took the version. With `abort` in its place, no boat did.

**Cause.** Such a stage waits until it is synced, while a later pause takes effect at once.

**Why it is open.** It cannot be refused, since the write that hangs may have saved it, and a restart would then send it. Sending it before the pause would let a stage
leave unsynced. A start would have to tell a stage that never left from one that did, and the log has no entry for that.

**Test.** `shore_signs_only_what_it_should::a_stage_of_shores_own_that_waits_for_the_disk_stays_behind_a_pause` is expected to fail.

**Meanwhile.** If `pause` exits 6, one more stage may follow. If it must not, roll the version back.
