# V2: a new shore takes an earlier restore for its own (open)

**Seen.** A shore was restored, met a boat, and was later lost. Its second place was linked into one made by `new-shore`. That one did not wait for a boat, and did not pause the rollout.
Without the earlier restore it did both. It does harm only if that second place is out of date too.

**Cause.** The audit log is in the order of its serial numbers, and `shore/src/restore.rs` looks only at the last `Restored`. The new shore's own has number 1, so the old one and its `CaughtUp` hide it.
By the code, `restore` from a backup that is older than the earlier restore does the same, if the second place is linked in afterwards.

**Test.** `a_backup_is_whole::and_a_new_shore_waits_though_its_second_place_tells_of_an_earlier_restore`, expected to fail. No fix has been tried.
