# 19.7: a restart throws away a half-fetched model

**Found by** an independent check of the mesh, on real daemons.

**How it showed.** A restart deleted 30 of 40 blocks, and the link carried the model 2.2 times.

**Cause.** Which model a boat had begun was known only in memory, and the first review cleared the others away. One corrupt loose
block lost that knowledge too.

**Fix.** The store lists the loose blocks at a start, and the builder begins from them. A start also keeps any half-fetched live
model for 13 minutes, since only a search can show that a proxy fetch or an older version is still wanted. A corrupt block costs
only itself, which has no test of its own.

**Test.** `a_restart_keeps_a_half_fetched_model_that_is_not_the_goal`.

**Cost.** Blocks that nobody wants stay for 13 minutes after each start, and longer on a slow radio.
