# C18: a bad sector in the log was never repaired

**Seen.** With one unreadable page in `records.a`, the file grew by a megabyte at each start, the scrub failed for ever, and the log was never shortened.

**Cause.** New entries went after the whole file, with a new reserve. The scrub gave up at the first error, and nothing ever wrote that copy anew.

**Fix.** New entries go after the last entry or bad page. The scrub reads by pages, takes in whatever has become readable, and writes the copy anew
when three scrubs in a row could not read it. It also makes the reserve again.

A sibling: a copy whose `stat` failed twice at a start was removed and made from the other, which might be behind. It is now left alone, like one that cannot be read.

**Tests.** In `the_log_outlasts_its_disk`: `a_bad_sector_costs_no_room_…` and `what_only_an_unreadable_copy_holds_…`.

**Cost.** None.

**An independent check** made all of one copy unreadable, on a real daemon. The scrub wrote it anew after three minutes. Until then each start added a megabyte to it, since with
more than eight bad pages nothing tells where its entries end. A start now sends such a copy nothing, and no copy gets a new reserve until it has been read whole. New entries still go to it.
The test is `nor_does_a_copy_that_cannot_be_read_at_all`.
