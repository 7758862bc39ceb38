# 35.6: a flipped bit makes the history name a version that never existed

**Found by** an independent check of SQLite.

**Seen.** A boat was said to have reported version 6, in a fleet that had two.

**Cause.** Only the rows of runs had sums.

**Fix.** Names have sums, and so have the reports of each boat, track and day. No answer reads any other row. Where the two files disagree on a report that had no sum yet, it is left out. See [841](../841-sums-beside-the-old-tables.md).

**Tests.** `damage_to_one_place_changes_no_answer_and_no_backup` and `what_0_4_0_writes_after_a_fall_back_is_no_damage_and_then_gets_its_sums`.

**Cost.** The file is 4% larger.
