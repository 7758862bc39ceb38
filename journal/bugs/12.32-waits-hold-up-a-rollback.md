# Waiting jobs hold up a rollback by the API

**Found by** an independent check of restored shores.

**How it showed.** At a cut-off shore, four `rollout wait` jobs delayed a rollback with the same token from 0.2 to 3.2
seconds. With eight jobs, four of them exited with 1.

**Cause.** The fix of 12.8 caused it. Each status now waits for a read of etcd, and so keeps one of the token's four
places for questions. The rollback asks a question first.

**Fix.** A status takes its lane by how long it may wait. A rollback's own goes with the greetings, and that of a wait
has a lane apart. A status that gets a 429 counts as unanswered, so a wait asks again.

**Tests.** `more_waits_than_a_token_has_room_for_all_hear_of_its_rollback` failed before. A bound of three seconds would
not hold on a busy machine, so `no_question_of_a_rollback_shares_a_lane_with_one_that_waits_for_etcd` checks the lanes.
`pollers_shut_out_no_rollback` brings back an older test, of 80 rollbacks beside 200 pollers.

**Cost.** Each token can occupy four more threads. A command of 0.2.0 does not say how long it may wait, so its rollback
still shares a lane with plain questions.
