# Restoring a follower that last ran 0.2.0 pauses the rollout

**Found by** an independent check of restored and replaced shores, on real daemons.

**How it showed.** etcd was whole, yet the restore paused the fleet's rollout and suspended every token.

**Cause.** [The fix of 12.31](../340-the-shores-word.md) caused it. A restore is taken back only by a shore that has joined the log,
and a quiet follower on 0.2.0 never wrote to it.

**Fix.** A backup also counts as one of this log if it has an order that was decided there, and that no refill brought.
The kind of batch tells them apart. A backup that is older than every such order still pauses the rollout, since an
earlier log would have left the same.

**Tried.** We first counted the entries whose writer had merged before. The test passed, and the check's script still
failed, because a leader on 0.2.0 need never have merged. We also could have believed any log whose first filling had no past. That fails for a fleet that grew from one shore.

**Tests.** `a_shore_that_never_wrote_is_restored_with_no_trace_in_a_log_that_is_whole`.
`an_entry_that_was_only_merged_into_a_log_does_not_show_that_it_is_whole` guards the other side.
