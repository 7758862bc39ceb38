# Q1: noise slowed a schedule's pace, and the next one's

**Seen.** With three releases at once among 16 boats and no liar, a schedule ran at 8,824 µs a frame where the radio takes 6,250. `schedules_that_begin_amid_other_releases_start_from_the_last_estimate` failed on two dice of three.

**Causes.** The batches by which a coordinator times the radio were stretched, by the floor's symbols or by senders that it could not hear, and four rules let that through.

| The rule | Now |
|---|---|
| Timings counted while the floor sent | For 30 s after a plea or one of its symbols, none counts that is slower than the pace |
| A turn that shared the air was not timed, but its timings came late, in the next round, and counted there | A timing counts only during a turn |
| Any three recent timings outvoted all older ones | They must agree within 2.5%, as those of a slower radio do |
| A pace that had slowed replaced the same schedule's quicker one in the cache | The cache keeps the quickest |

**Tests.** That one, unchanged, with `a_timing_that_comes_after_its_turn_is_not_taken` and `slow_timings_replace_the_old_ones_only_if_they_agree`.

**Cost.** A liar that pleads, or sends scattered timings, can keep a pace that is too quick from being put right while it goes on.

**An independent check** saw both new tests fail without their rules.
