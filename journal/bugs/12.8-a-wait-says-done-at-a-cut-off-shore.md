# 12.8: a wait at a shore just cut off says done

**Found by** an independent check of recorded histories.

**Seen.** `rollout 2 wait` told of an earlier rollout's end, while a later one ran.

**Cause.** It took two seconds with no error for proof, and the error needs eight.

**Fix.** [The gate](../302-one-gate-for-being-current.md) marks any status that no later read of etcd has proved.

**Tests.** `only_a_read_that_follows_the_question_proves_the_answer` and `a_shore_that_has_just_lost_etcd_gives_no_answer_but_a_rollback`.

**Cost.** Each status at one of several shores takes a read of etcd.
