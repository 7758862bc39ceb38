# 35.7: a crash, or another program's read, makes the history unreadable

**Found by** an independent check of SQLite.

**Seen.** A backup after a crash in a commit had no history. While another program read the file, every question waited 30 seconds and failed.

**Cause.** A read-only connection cannot undo a commit that was cut short. And a writer that waits for one reader bars all new ones, which ours did for 30 seconds at a time.

**Fix.** A reader that meets such a commit undoes it in a passing copy, which works on a read-only disk too. A writer waits a quarter of a second, lets go for a second, and tries the same batch again.

**Not taken.** A write-ahead log would let the writer go on. But a reader then needs to create files beside the database, which a full or read-only disk refuses, and those are the disks that get rescued.

**Tests.** `a_commit_that_a_crash_cut_short_is_undone_for_a_reader_and_the_place_is_left_as_it_was` and `another_programs_long_read_locks_no_reader_out_and_loses_no_filing`.

**Cost.** That copy needs room in the temporary folder. A place still saves nothing while another program is in the middle of a read.
