# 40.36: a second try starts the outgoing service, and the boat forgets it

**Found by** an independent check of [the fix for 40.30](40.30-a-failed-configs-detector-runs-on.md), on real daemons, before it was released.

**Seen.** A config had moved the detector to another service. Its `activate` failed once for model 3, so the boat ran the outgoing
`activate` and tried again. After `rollback 3` the old service still ran that model, while shore said that the boat ran 2.

**Cause.** The record forgot the outgoing commands because their `stop` had succeeded, although their `activate` had run since.

**Fix.** Commands that a second try has started go back to waiting, with that model.

**Test.** `a_service_that_a_second_try_has_started_is_stopped_by_the_next_revert`.

**Cost.** If the two sets really share a service, every later switch is a stop, a failed load and a start.
