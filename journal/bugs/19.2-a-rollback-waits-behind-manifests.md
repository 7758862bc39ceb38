# 19.2: a rollback waits behind forgotten manifests

**Found by** an independent check of the mesh, on real daemons.

**How it showed.** A rollback took 128 s to reach a gateway that had just connected again.

**Cause.** That of 19.1. Rollbacks also shared one queue with manifests, so any true backlog delayed them too.

**Fix.** Rollbacks, the root's records and lists have the first of three queues. The same rollback takes 6 s.

**Test.** `a_rollback_overtakes_a_backlog_of_manifests`. Its rollback took 60 s before.

**Cost.** None.
