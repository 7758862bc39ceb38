# 8.31: an old follower ends a pause

**Found by** an independent check of restored shores.

**Seen.** A repeated `rollout` at a follower on 0.2.0 ended a pause, though an upgraded shore led.

**Cause.** The shore that takes an order writes its entry. On 0.2.0 that entry lacks the mark which [keeps a pause](../310-a-pause-belongs-to-a-version.md), so every shore replays it as ending the pause.

**Fix.** Once an upgraded shore has written to a log, no beginning ends a pause, so a log of 0.2.0 alone replays as it did. An upgraded leader then enters the pause again for the old shores, on condition that no `resume` has come between.

**Test.** `a_beginning_by_0_2_0_ends_a_pause_only_in_a_log_that_no_later_release_has_written_to`, in `shore`.

**What is left.** A leader on 0.2.0 decides by its own code, and goes on. The upgraded shores show the pause until it signs its next stage.
`a_repeated_rollout_at_an_old_leader_ends_a_pause`, in `verify/open-bugs`, is expected to fail. Its control is the old follower, on real shores.

**Since fixed.** [Shores and commands no longer meet 0.2.0](../411-shores-meet-only-the-last-release.md).
