# Restoring a follower that last ran 0.2.0 pauses the rollout

**Found by** an independent check of restored and replaced shores, on real daemons.

**How it showed.** etcd was whole, yet the restore paused the fleet's rollout and suspended every token.

**Cause.** [The fix of 12.31](../340-the-shores-word.md) caused it. A restore is taken back only by a shore that has joined the log,
and a quiet follower on 0.2.0 never wrote to it.

**Why that fix stays.** This errs on the safe side, and `resume` and `token confirm` end it. The old bug used a number twice. No mend has landed.

**Test.** None yet.
