# 35.5: questions and backups read one place, and tell nobody of damage

**Found by** independent checks of the API, of the operator's tools, of SQLite, and of a record of clients and faults.

**Seen.** With `data/` full or read-only, `history` and `backup` lacked what only the second place had, with no warning. A flipped bit dropped a run from both. A zeroed page made every question fail until someone removed the file.

**Cause.** Each reader opened the data folder's file by itself. Only the threads that write could mend a file, and only if they met the damage.

**Fix.** One reader serves questions, backups and other shores. It takes what is sound in either file, gives up a place that hangs, warns in every format, and tells the clerk. Each clerk checks its whole file at a start, daily and when told. It replaces a damaged file by one with all that was sound in it, where it used to begin an empty one. See [841](../841-sums-beside-the-old-tables.md).

**Tests.** `whatever_either_place_has_is_in_the_answers_and_in_a_backup`, `damage_to_one_place_changes_no_answer_and_no_backup`, `damage_that_a_reader_meets_is_mended_from_the_other_place`, `a_repair_keeps_what_only_the_damaged_file_has` and `a_place_that_hangs_is_left_out_and_is_not_tried_again_meanwhile`.

**Cost.** A backup writes the history row by row, which takes about half a minute for a year of 900 boats.

**What is left.** If an earlier run is damaged in every copy that the shores have, no boat is asked for it again. The answer calls it `lost`. Shore cannot tell such a run from one that the boat has lost too, and a receipt has no room to say how far back to go. `a_run_that_every_copy_has_lost_is_asked_for_again` is expected to fail.
