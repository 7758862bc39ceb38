# Waiting jobs hold up a rollback by the API

**Found by** an independent check of restored shores.

**How it showed.** At a cut-off shore, four `rollout wait` jobs delayed a rollback with the same token from 0.2 to 3.2
seconds. With eight jobs, four of them exited with 1.

**Cause.** The fix of 12.8 caused it. Each status now waits for a read of etcd, and so keeps one of the token's four
places for questions. The rollback asks a question first.

**No fix was attempted.** A question that does not wait could have a place of its own, and a wait could try again after
a 429.

**Test.** None yet.
