# A2: a revert, and the saving of its rollback, waited behind other records

**Seen.** A boat that was catching up on a slow card reverted after 49 s. After three seconds of a thief's manifests it did not revert at all, and a restart
ran the rolled-back version again.

**Cause.** Each record had a job of its own, with two syncs, in a queue with no bound. No change of version began until all had ended.

**Fix.** One save is under way at a time, and takes all that waits (`saves.rs`). With 2,048 records or 16 MiB unsaved, only rollbacks and amendments are taken from the air.
While records wait, a detector that has no sound, live model is still given one. A revert waits for its own rollback to be synced in either place, for a second at most.
The swap to a fallback no longer takes the log's lock.

**Tests.** `a_rollback_waits_behind_no_record`, and on real daemons `a_boat_whose_log_hangs_takes_a_rollback_…`.

**Cost.** A boat whose disk has failed learns no more manifests or stages after that many. It could not have used them.
