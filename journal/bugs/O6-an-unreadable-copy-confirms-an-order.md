# O6: a copy of the log that cannot be read confirms an order

**Seen.** By an independent check of [C18's fix](C18-bad-sector-in-the-log.md), on a real folder. No page of `records.a` could be read, and `records.b` took no writes. A rollback counted as synced, though no start could have found it.

**Cause.** One copy is enough, since a start reads both. That does not hold of a copy which this start could not read.

**Fix.** Such a copy still gets new entries, but does not count alone until a scrub has read it or written it anew.

**Test.** `the_log_outlasts_its_disk::what_only_a_copy_that_cannot_be_read_has_taken_is_not_confirmed`.

**Cost.** With both faults at once, the log counts as one that takes no writes.

**An independent check** read the fix, took it out, and saw each test of it fail.
