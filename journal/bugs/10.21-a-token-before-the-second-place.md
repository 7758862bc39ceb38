# A lone shore takes a revoked token before it has read its second place

**Found by** an independent check of a record under faults.

**How it showed.** A token was revoked while only the second place could save that. After a restart, shore accepted the
token until it had read the second place.

**Cause.** A lone shore answers tokens from what its data folder holds.

**Partly fixed.** Since [16.20](16.20-one-disk-confirms-an-order.md), such a revocation exits with 6 and names the
place, so it is not confirmed. A lone shore now also answers tokens with 503 until it has read its second place, for
up to 30 seconds.

**Test.** `nor_does_it_take_a_token_before_it_knows_whether_that_was_revoked`.

**Cost.** With a dead second place, the API begins 30 seconds late.

**What is left.** A revocation that exited with 6 is unknown while its only disk is dead or not mounted. Shore cannot
tell that disk from one with no revocation. To wait for good would let one dead card end every pipeline's rollbacks.
