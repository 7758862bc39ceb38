# V2: a new shore takes an earlier restore for its own

**Seen.** A shore was restored, met a boat, and was later lost. Its second place was linked into one made by `new-shore`. That one did not wait for a boat, and did not pause the rollout.
Without the earlier restore it did both. It does harm only if that second place is out of date too.

**Cause.** The audit log is in the order of its serial numbers, and `shore/src/restore.rs` looks only at the last `Restored`. The new shore's own has number 1, so the old one and its `CaughtUp` hide it.
By the code, `restore` from a backup that is older than the earlier restore does the same, if the second place is linked in afterwards.

**Fix.** A restore draws a random name, and every entry lists the restores that its writer knew of. An entry that lacks one was written by a lost shore, whatever its serial number.
Shore then writes `Restored` again, after all the others, and that entry itself pauses whichever rollout the log adds up to. This replaces the search for a number that is there twice, which also missed
a lost shore that had archived those numbers.

**Tests.** `a_backup_is_whole::and_a_new_shore_waits_though_its_second_place_tells_of_an_earlier_restore`, and `shore_stays_bounded::a_lost_shores_entries_undo_no_restore_…`.

**Cost.** A note has a new [tail](../../crates/store/README.md#formats), with five bytes for each restore that the fleet has had. A restore that an earlier program made has no name, and is not guarded so.

**Not chosen.** A serial number taken from the clock would be simpler, but a new computer's clock is the one least to be trusted.

**An independent check** put the old search back, and saw `a_lost_shores_entries_undo_no_restore_…` fail. Reading the fix against restores of restores found nothing.
