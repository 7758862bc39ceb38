# O5: spare copies fill the second place

**Seen.** By an independent check of [N2's fix](N2-only-copy-of-a-release.md), in two ways. A full second place cannot write its records anew, as each start must, and then confirms no rollback.

- Shore was killed while it copied a delta that did not fit. After the restart the copy stayed, and took all the room that there was.
- The audit log's files were copied until the place was full.

**Cause.** A copy that failed was removed only if that same job had begun it. The files had no check for room at all.

**Fix.** A copy that finds no room, and for which nothing can make way, is removed whoever began it. A file is copied only if it leaves the records their room.

**Tests.** `shore_keeps_spare_copies::nor_does_one_that_was_cut_short_keep_the_place_full`, and `the_log_outlasts_its_disk::the_audit_logs_files_leave_the_second_place_room_for_a_rollback`.

**Cost.** On a full medium, a copy with a bad chunk goes, where it would have stayed unrepaired. The data folder then has all of it.

**An independent check** read the fix, took it out, and saw each test of it fail.
