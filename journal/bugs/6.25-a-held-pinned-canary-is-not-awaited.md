# A stage passes without its pinned canary if that is on hold

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** The one boat on which version 2 was sick was pinned, and its crew had put it on hold. The stage
passed without it, and shore signed 100%. Release 0.2.0 does the same.

**Cause.** `awaits_a_pinned_boat` (`verdict`, `healthy.rs`), from [fix 5.8](5.8-a-stage-passes-without-its-boats.md),
looks among the staged boats and the unknown ones. A held boat is in neither list.

**Fix.** A pinned boat that is on hold is awaited like any other that has not tried the release.

**Test.** `a_stage_waits_for_a_pinned_canary_that_is_on_hold`, in `parts`.

**Cost.** Such a stage alerts once it is overdue, and waits for the hold to end, or for `promote`.
