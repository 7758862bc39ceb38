# 2.86: a restart moves a boat that is held on its fallback

**Found by** an independent check of the boat's fixes. The fix of [2.70](2.70-a-held-boat-stays-on-the-factory-model.md) caused it.

**Seen.** Shore held a boat on version 2, which rotted. The crew then held it on 1. With a full second place, or a kill within 0.5 s of `hold`, the restarted boat moved to 2.

**Cause.** Only the second place saved the hold's version, and only at the next review. Until that write had succeeded, the place named the earlier hold's version, and a restart believed it.

**Fix.** Each hold saves the version that it began on, in the very write that confirms it: the crew's lease, or the file of shore's hold. That caps whatever the second place names. Version 0.2.0 ignores both additions.

**A fix that fell short.** The first one saved the version in `measurements`. No confirmation waited for that write, so a power cut just after `hold` still lost it.

**Tests.** `the_hold_that_began_last_names_the_version_though_the_second_place_missed_it`, `or_though_both_places_missed_it`, `a_confirmed_hold_names_its_version_though_no_other_write_has_ended` and `the_lease_alone_keeps_a_boat_on_the_fallback_that_it_was_held_on`.

**Cost.** A few bytes in each file.
