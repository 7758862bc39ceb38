# A boat that never ran a track stays unreverted, and `hold --wait` fails on it

**Found by** an independent check of the record of clients' requests.

**How it showed.** A boat was given a track's label and lost it again while it was away. It then stayed listed for that
track's rollback, and `hold --wait` timed out although it had confirmed.

**Cause.** Shore must assume that it ran the track, and a boat that only relays a track never reports on it.

**Fix.** `hold` awaits no word on a track that the boat does not run. The boat still stays listed, which errs on the
safe side. Giving it the label until it has reported clears it.

**Test.** `a_hold_awaits_no_word_on_a_track_that_the_boat_does_not_run`.
`a_boat_that_never_ran_a_track_is_cleared_of_its_rollback` is expected to fail.
