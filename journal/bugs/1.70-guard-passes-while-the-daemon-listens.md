# 1.70: `guard` passes a rolled-back version while the daemon is still listening

**Found by** an independent check of the mesh and the boat.

**Seen.** A boat that had missed a rollback started beside a sister that had missed it too, while shore faded for 12 s. The daemon waited, and never loaded the version. `guard` passed it after 2 s.

**Cause.** The fix of [1.11](1.11-the-guard-passes-before-the-daemon-has-listened.md) went by `awake` in the status, which any one agreeing neighbour set. The daemon's first load needs shore, three witnesses or 20 s.

**Fix.** `awake` is the test that the first load uses. We added no second field, since `status` was wrong in the same way: it stopped saying that the boat was comparing records, and so gave no reason for the rest of the wait.

**Tests.** `its_status_says_that_it_is_listening_until_it_may_load`.

**Cost.** A detector that starts by itself waits as long as the daemon does, which is up to 18 s more.
