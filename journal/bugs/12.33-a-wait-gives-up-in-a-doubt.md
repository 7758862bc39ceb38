# A wait gives up while etcd is refilled

**Found by** an independent check of restored shores.

**How it showed.** One shore came 50 seconds late to a refilled etcd. `rollout 2 wait --timeout 5m` exited with 1 after
30 seconds, and the rollout later completed.

**Cause.** The fix of 12.6 added a kind of doubt, and a wait gave up after 30 seconds of any doubt, whatever its
timeout.

**Fix.** A wait gives up only at a restored shore, since a restore pauses the rollout. After any other doubt the rollout
goes on by itself, so the wait lasts, with or without a timeout, and says why its view may be old.

**Tried.** The first fix waited out every kind of doubt. An older test rightly failed, since a wait at a restored shore
must say within 30 seconds that it has met no boat.

**Test.** `a_forced_cluster_is_in_doubt_until_every_shore_is_back`.
