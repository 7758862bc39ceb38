# A rotation voids stages silently

**Found by.** An independent check of backup, restore and keys.

**How it showed.** A rotation voided the stage of an old release that was in its export, and a stage that was repeated
for more boats. `import` exited with 0.

**Cause.** Only recent releases' stages were kept and checked, and the check compared percentages.

**Fix.** Old live releases keep their stages if there is room. `import` at shore also compares the boats that the stages
include. The alert `stage_voided` still compares percentages, and a voided `retry` is still not noticed.

**Test.** `the_stage_of_a_release_that_is_no_longer_recent_is_kept`,
`a_stage_that_was_repeated_for_more_boats_is_voided_only_on_purpose`.

**Cost.** 32 bytes of a rotation for each such stage.
