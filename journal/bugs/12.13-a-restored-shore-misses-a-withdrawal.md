# 12.13: a restored shore says nothing of a withdrawal, and drops the boat that still runs that version

**Found by** an independent check of rotations.

**Seen.** The backup was from before the stage. The restored shore entered no withdrawal, and did not list the boat that was away with that version.

**Cause.** Shore entered a withdrawal only for a version that its log knew to be staged, and a rotation drops the stages.

**Fix.** Every boat answers for each version that a rotation marks as withdrawn ([entry 345](../345-who-answers-for-a-rollback.md)). The marks are hashes, so shore tries 1,024 numbers, down from 64 above its newest. While it catches up, it also enters those above the version on trial in its log.

**Tests.** `a_restored_shore_lists_a_boat_on_a_version_that_was_withdrawn_since_the_backup` and `a_restored_shore_lists_a_boat_on_a_withdrawn_version_that_the_fleet_has_moved_past`.

**Cost.** A version that was never staged can raise `recalled`, and list every boat until it reports.

**What is left.** A rotation that 0.2.0 signed has no marks, and drops every record of the version. A shore from an earlier backup then has just what it would have if the version had never been published. `test_a_restored_shore_misses_a_boat_on_a_version_that_an_old_rotation_withdrew` is expected to fail.
