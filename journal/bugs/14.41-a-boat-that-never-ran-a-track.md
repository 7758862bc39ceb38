# A boat that never ran a track stays unreverted, and `hold --wait` fails on it

**Found by** an independent check of the record of clients' requests.

**How it showed.** A boat was given a track's label and lost it again while it was away. It then stayed listed for that
track's rollback, and `hold --wait` timed out although it had confirmed.

**Cause.** Shore must assume that it ran the track, and a boat that only relays a track never reports on it.

**Fix.** `hold` awaits no word on a track that the boat does not run. The boat tells shore that it never ran the
track ([entry 345](../345-who-answers-for-a-rollback.md)). One on 0.2.0 cannot, and stays listed until it is upgraded.

**Test.** `a_hold_awaits_no_word_on_a_track_that_the_boat_does_not_run` and
`a_boat_that_never_ran_a_track_is_cleared_of_its_rollback`.
