# P2: a stage of shore's own leaves after a pause

**Seen.** By an independent check, on real daemons. Both of shore's places hung just as it saved a stage. `pause` exited 6, and status showed the rollout paused at 0%.
When the disks came back, the stage went out, and every boat took the version. With `abort` in its place, no boat did.

**Cause.** Such a stage waits until it is synced, while a later pause takes effect at once.

**Fix.** What shore saves first is a draft: a note with the signed stage inside (`shore/src/draft.rs`). No start takes that for a record. Once it is synced, and every order that came meanwhile has
been decided, the stage leaves and is saved as a record, unless a pause or a new rollout came after the draft. A start applies the same rule, once it has read the second place. So a stage at sea
is still never forgotten, and one that a pause overtook is never sent.

**Tests.** In `shore_signs_only_what_it_should`: `a_stage_of_shores_own_that_waits_for_the_disk_stays_behind_a_pause` and `and_no_restart_sends_it_until_the_rollout_is_resumed`.
Their disk now begins to hang at the first write that tells of a stage, where it looked for a record.

**Cost.** One more write for each stage of shore's own, after it has left. A void draft leaves a gap in the serial numbers, as a refused order does.

**Not chosen.** To save the record and cancel it later: the same stage, signed again after `resume`, has the same bytes, so the two could not be told apart.

**An independent check** saved the stage with no draft, and then let any draft stand. Both tests, and `nor_does_it_leave_after_an_abort_…`, failed each time. Reading the fix against rotations and a missing second place found nothing.
