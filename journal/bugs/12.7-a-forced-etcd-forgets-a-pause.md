# 12.7: a forced etcd cluster forgets a pause

**Found by** an independent check of several shores.

**Seen.** A cluster was forced from the member that had missed a pause, and its shore signed 100%.

**Cause.** Nothing in the log showed that it had lost its end.

**Fix.** The log names etcd's members, and is [in doubt](../304-a-seal-on-the-shared-log.md) once most are gone. So is a log that a running shore sees put back, as by a member on an old disk. A shore that was off notices at its start, if it has a shared entry that the log lacks. Either shore then breaks the seal in the log, so that the others and its own next run know too.

**What is left.** Until a shore that has a lost order runs, every running shore and member is in a state that it also has if the order was never given. None of them can tell, so `and_they_know_it_before_that_shore_starts` is expected to fail.

**Tests.** `a_shore_that_starts_with_an_order_which_the_log_has_lost_tells_the_others`, `a_forced_cluster_is_in_doubt_until_every_shore_is_back`, `a_log_that_is_put_back_under_a_running_shore_is_in_doubt_too` and `members_can_be_replaced_in_turn_while_a_shore_is_off`.

**Cost.** Each shore lists the members every 5 s.
