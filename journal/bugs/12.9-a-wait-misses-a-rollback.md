# 12.9: a wait misses a rollback while etcd is down

**Found by** an independent check of the clients.

**Seen.** The version was rolled back and its boat had reverted, but `rollout 2 wait` timed out.

**Cause.** It waited for the entry that ends the rollout, which needs a majority.

**Fix.** In a view that may be old, the signed rollback is enough.

**Tests.** `a_shore_that_has_just_lost_etcd_gives_no_answer_but_a_rollback`.

**Cost.** The text may then not say who rolled it back.
