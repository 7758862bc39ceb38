# 35.11: `--until DATE` leaves out that day, and ordinary times are refused

**Found by** independent checks of the manual and of SQLite.

**Seen.** `--since DAY --until DAY` said that no boat had run a version. `15:05:00 +0100`, as Git prints it, was "not a time with a zone".

**Cause.** A date was its first midnight for every option, and only ISO 8601 was read.

**Fix.** For `--until`, a date is its last second. Other spellings go to `parse_datetime`, which reads what GNU `date` does. That library fills in whatever is missing, so each text is read for two places and years, and counts only if both agree. Dates that do not begin with the year, and zones with two meanings, are refused. The API puts back the plus of an offset.

**A fault in the first fix.** The library recurses on brackets, so 60,000 of them overflowed the stack, and any token could have ended shore. Feeding it random texts showed that before any release. A time now has at most 100 bytes.

**Tests.** `brackets_without_end_do_not_overflow_the_stack`, `a_period_that_ends_on_a_date_includes_that_day`, `every_spelling_with_one_meaning_is_read` and `a_spelling_with_two_meanings_is_refused`.

**Cost.** One more library.

An independent check of the fix found that the library adds a zone's name to its offset, so `14:05 CET +0100` was read an hour early. Such a time is now refused.
