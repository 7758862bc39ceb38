# 2.86: a restart moves a boat that is held on its fallback

**Found by** an independent check of the boat's fixes. The fix of [2.70](2.70-a-held-boat-stays-on-the-factory-model.md) caused it.

**Seen.** Shore held a boat on version 2, which rotted. The crew then held it on 1. With a full second place, or a kill within 0.5 s of `hold`, the restarted boat moved to 2.

**Cause.** Only the second place saved the hold's version, and only at the next review. Until that write had succeeded, the place named the earlier hold's version, and a restart believed it.

**Fix.** A hold that begins has its version saved in the data folder at once. That caps whatever the second place names, and is dropped when the last hold ends. It follows the other fields of `measurements`, where 0.2.0 ignores it. We chose that over the crew's lease, since shore's holds need it too, and over a mark on the lost version, which may have no folder.

**Test.** `the_hold_that_began_last_names_the_version_though_the_second_place_missed_it`.

**What is left.** `hold` waits for its lease to be synced. It does not wait for this write, which is queued before the lease's and runs on another thread. So the boat still returns to the earlier hold's version if it restarts before either place has saved the new one: both are full, or this write is the slower one and the power fails at once. `or_though_both_places_missed_it` is an expected failure.

**Cost.** One more write of `measurements` when a hold begins, and one when it ends.
