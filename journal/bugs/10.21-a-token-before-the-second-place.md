# A lone shore takes a revoked token before it has read its second place

**Found by** an independent check of a record under faults.

**How it showed.** A token was revoked while only the second place could save that. After a restart, shore accepted the
token until it had read the second place.

**Cause.** A lone shore answers tokens from what its data folder holds.

**Fix.** Since [16.20](16.20-one-disk-confirms-an-order.md), such a revocation exits with 6 and names the place. A lone
shore answers tokens with 503 until it has read its second place, for up to 30 seconds, and copies what it finds there to
the data folder. If that disk stays dead or unmounted, [the bookmark](../371-a-bookmark-outside-both-places.md) shows that
an entry is missing, and shore suspends the tokens.

**Tests.** `nor_does_it_take_a_token_before_it_knows_whether_that_was_revoked` and
`a_revocation_that_only_a_dead_disk_has_is_missed_and_suspends_the_tokens`.

**Cost.** With a dead second place, the API begins 30 seconds late.

**What is left.** If the bookmark could not be written either, only the dead disk knows of the order, which exited with 6.
