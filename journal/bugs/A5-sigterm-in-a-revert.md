# A5: SIGTERM in a revert left the rolled-back model running

**Seen.** The daemon exited 0, killed the fallback's `activate`, and never ran `stop`.

**Cause.** It left at once, whatever the node was doing.

**Fix.** The node is told to end, and says when it may: once the forbidden model is replaced or stopped, and its marks are saved. The unit signals only the daemon, so that its commands can finish.

**Tests.** `before_the_daemon_ends` in `a_forbidden_model_is_replaced_or_stopped`, and `a_daemon_that_is_told_to_end_finishes_its_revert_first` on a real daemon.

**Cost.** A shutdown in a revert takes as long as the revert, and 35 s if `stop` never works. Any other waits up to 2 s for the disk.

**An independent check** sent SIGTERM twice in a revert while the reading was slow, reads hung, writes hung, `activate` hung, and `activate` failed as the first `stop` hung. Each time the model was replaced or stopped before the daemon ended, as it was in 2,300 random stories on the bench.
