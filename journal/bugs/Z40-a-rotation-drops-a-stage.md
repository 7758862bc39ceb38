# Z40: a rotation drops the stages of a rolled-back release (open)

**Seen.** By an independent check: the outside check's `keys`, seeds 7916 and 7923, with "it lacks the confirmed stage". It fails on most seeds. A rotation is meant to keep what was in its export.

**Cause.** [A13's fix](A13-doubt-without-its-cause.md) drops those stages on purpose. A rotation ends every summary, so a boat that knew of the rollback only by one would otherwise run that version again.

**Why it stands.** Undoing that fix brings back a wrong model, which is worse than a wrong percentage for a release that no boat may run. The check was not loosened.
No fix was tried. One would be for the rotation itself to name the rolled-back releases, which changes its format.

**Test.** `the_rotation_keeps_the_stage_that_was_in_its_export_all_the_same` is expected to fail.
