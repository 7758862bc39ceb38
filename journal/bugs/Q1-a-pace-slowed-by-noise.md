# Q1: noise slows a schedule's pace, and the next one's

**Seen.** With three releases at once among 16 boats and no liar, a schedule ran at 8,824 µs a frame where the radio takes 6,250. `schedules_that_begin_amid_other_releases_start_from_the_last_estimate` failed on two dice of three.

**Causes.** A boat that waits behind another release pleads, and the floor's symbols stretched the batches by which the coordinator times the radio. And a pace that had slowed, for that or any other noise,
replaced the same schedule's quicker one in the cache, so the next schedule began with it.

**Fixes.** For 30 s after it hears a plea or a symbol of the floor's, a coordinator takes no timing that is slower than its pace. The cache keeps each schedule's quickest pace.

**Cost.** A liar that pleads can keep a pace that is too quick from being put right.

**Still open.** A coordinator's radio also defers to senders that it cannot hear. The worst of that test's 12 runs is 6,288, 6,586, 6,271 and 6,385 µs on shifts 0 to 3, against a limit of 6,375.
So it passes on some dice only. Having the listeners withhold their timings near the floor was not tried.
