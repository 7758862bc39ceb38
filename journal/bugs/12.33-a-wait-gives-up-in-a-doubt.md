# A wait gives up while etcd is refilled

**Found by** an independent check of restored shores.

**How it showed.** One shore came 50 seconds late to a refilled etcd. `rollout 2 wait --timeout 5m` exited with 1 after
30 seconds, and the rollout later completed.

**Cause.** The fix of 12.6 added a kind of doubt, and a wait gave up after 30 seconds of any doubt, whatever its
timeout.

**Fix.** A wait that has a timeout lasts until then. One with none still gives up, since a doubt can last until someone
acts.

**Test.** `a_wait_at_a_shore_that_may_be_behind_lasts_until_its_timeout`.
