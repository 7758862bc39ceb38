# C14: the audit log showed what never happened, and omitted what did

**Seen.** It said every ten seconds that shore had signed a stage which the disk had refused. A kill left a release with no entry, or a rollback with no name.
After a hung disk and a power cut, the operator's own rollback was put down to another station.

**Cause.** A record and its entry were two saves, in either order, and an entry joined the log whatever became of its record.

**Fix.** They are one entry of the log, and go to the second place in one write. The entry joins the audit log when the record takes effect, and never if it is refused.
A record that is heard from a boat is no longer said to be another station's: shore may have signed it, and lost both places since.

**Tests.** `an_order_ends_in_one_of_three_ways`, and `shore_signs_only_what_it_should::a_stage_that_a_read_only_disk_refuses_is_not_audited`.

**Cost.** The log's format: a record may be followed by a note. The old program still reads the record, and misses the note. An order takes two syncs, where it took four.

**An independent check** compared the audit log with what took effect, when a disk hung and then failed under three orders, and after shore lost its log. It held. After a late second
place, two entries could have one serial number: see [C1](C1-a-refused-order-takes-effect.md). And an operator's rollback that came from such a place got a second entry, as
if a boat had passed it on. Mended (`a_rollback_that_comes_late_is_audited_once_…`; nobody else has checked the mend).
