# A stage passes without its pinned canary if that is on hold

**Found by** an independent check of releases that follow one another, on real daemons.

**How it showed.** The one boat on which version 2 was sick was pinned, and its crew had put it on hold. The stage
passed without it, and shore signed 100%. Release 0.2.0 does the same.

**Cause.** `awaits_a_pinned_boat` (`verdict`, `healthy.rs`), from [fix 5.8](5.8-a-stage-passes-without-its-boats.md),
looks among the staged boats and the unknown ones. A held boat is in neither list.

**State.** Open, with no attempt yet. The question could be turned round: every pinned boat is awaited unless it has
soaked the release, rejected it, moved on or been revoked.

**Test.** `a_stage_passes_without_its_held_pinned_canary`, in `verify/open-bugs/test_verdict.py`, is expected to fail.
