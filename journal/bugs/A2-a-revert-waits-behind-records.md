# A2: a revert, and the saving of its rollback, waited behind other records

**Seen.** A boat that was catching up on a slow card reverted after 49 s. After three seconds of a thief's manifests it did not revert at all, and a restart
ran the rolled-back version again.

**Cause.** Each record had a job of its own, with two syncs, in a queue with no bound. No change of version began until all had ended.

**Fix.** One save is under way at a time, and takes all that waits (`saves.rs`). With 2,048 records or 16 MiB unsaved, only rollbacks and amendments are taken from the air.
While records wait, a detector that has no sound, live model is still given one. A revert waits for its own rollback to be synced in either place, for a second at most.
The swap to a fallback no longer takes the log's lock.

**Tests.** `a_rollback_waits_behind_no_record`, and on real daemons `a_boat_whose_log_hangs_takes_a_rollback_…`.

**Cost.** A boat whose disk has failed learns no more manifests or stages after that many. It could not have used them.

**An independent check** gave a boat syncs of four seconds, a hung second place and 39 stages, and then rolled back two versions in turn. The first revert took 39 s, with the detector stopped at
20 s: a checkpoint waited for the log on the lane of swaps. Checkpoints now have the lane of records, one at a time, and it takes nine seconds
(`a_revert_waits_behind_no_checkpoint`, `nor_do_checkpoints_pile_up_before_it`; nobody else has checked the mend).

**The rest.** A mark waited for the log on that lane too, as did a removal and the swap of a move forward. A rollback that came meanwhile waited for that save before `current` moved: 36 s in that story.
All three now write the log on a lane of their own, and a move forward notes its offer there before it swaps. So nothing on the lane of swaps needs the log
(`nor_behind_the_mark_of_the_version_that_it_leaves`, `nor_behind_a_move_forward_that_waits_for_the_log`). It costs a thread.

**An independent check** saw both of those fail with the lanes joined again. It also hung a real boat's reads of the chunks that it was serving, and rolled back two versions: it reverted at once, and passed the rollbacks on.
Only the lane of chunks takes the lock on what was last served.
