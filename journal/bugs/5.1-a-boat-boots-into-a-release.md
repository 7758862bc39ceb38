# A boat that boots into a release was always healthy

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** Eight of twelve boats were off when 100% was signed. Switched on, they scored 0.10 for 0.95, and the
rollout exited with 0.

**Cause.** A boat waited for a baseline only once its first load was noted, and the switch was decided before that. A
boat with no baseline cannot fall, and the last stage asked for none.

**Fix.** A boat also waits while its old version loads, and while `health` has yet to work. At shore, a boat with no
baseline is not well ([entry 270](../270-healthy-is-shown.md)). The wait ends after 400 s over all starts, or a version
that keeps restarting its boat would bar its own repair.

**Tests.** `a_boat_that_boots_into_a_stage_waits_for_its_baseline` and
`boats_with_no_baseline_do_not_pass_the_last_stage`, in `verdict`, `healthy_must_be_shown`.
`a_boat_that_keeps_restarting_before_it_can_measure_still_takes_the_release`, in `protocol`.

**Cost.** Such a boat switches about 40 s later, or up to three minutes if `health` fails. A release that mends a dead
`health` has no baseline, so a person must promote its last stage too.

**A test that relied on the bug.** `a_kill_at_any_moment_of_a_swap_or_a_revert_breaks_nothing` restarts twelve boats as
their stage arrives, and demands that all have run the release when it is rolled back a minute later. They used to switch
within 41 s of the start, with no baseline. Now the worst case is 21 s of listening, 30 s for the detector
to settle and two samples of 10 s. The rollback therefore comes after 72 s, which leaves 1 s of slack where there were 19.
A first guess of 65 s forgot the second sample, and failed. The kills, the seed and the assertions are the same.
That test is now `nor_does_a_kill_before_the_boat_has_its_baseline`, because an independent check of the tests found that none of
its 480 kills had ever landed in a forward swap. The old name goes to one whose kills come 1.2 s later and do, with the original minute.
