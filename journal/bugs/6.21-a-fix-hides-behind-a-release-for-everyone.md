# A quick fix for a release that reached every boat is measured against it

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** Version 2 was staged to all and scored 0.10. Version 3 went to three canaries, and scored 0.10 too.
Version 2 was recalled, so the other boats were back at 0.95, and 38 s later shore called the canaries healthy and
signed 100%. Release 0.2.0 does the same.

**Cause.** [Fix 6.2](6.2-a-quick-fix-hides-behind-the-last.md) keeps no earlier baseline if the version in doubt is for
everyone, since the rest of the fleet goes on running it (`verdict`, `logbook/baselines.rs`). Its rollback ends that
reason, but the baseline is closed by then.

**State.** Open, with no attempt yet. A baseline notes the version on which it was taken. When that version is rolled
back, the boat could go back to the baseline that it had before it, or report that it has none.

**Test.** `a_fix_for_a_last_stage_is_measured_against_the_sick_release`, in
`verify/open-bugs/test_successive_releases.py`, is expected to fail.
