# 10.2: an old part of the log revived a token, once 256 later ones were revoked

**Found by** an independent check of shore, alone and as several.

**Seen.** A lone shore's second disk was away while an admin token was revoked, and a pipeline made and revoked 800 more. With the disk back, the token worked again.
So it did at one of three shores that had been off meanwhile, after etcd was refilled.

**Cause.** The old entries made the token, the revocation was archived, and the next snapshot listed only the last 256 revocations. The merge admitted whatever was not listed.

**Fix.** A snapshot says how far it knows of the tokens that were made, and one that it knows of and does not list is revoked. [281](../281-when-a-token-is-trusted.md) has the options.
The same mistake ran the other way too: a snapshot that had missed over 256 revocations revived the oldest of them.

**Tests.** `no_old_part_of_the_log_revives_a_token_or_ends_one`, which also tries a snapshot in the form of 0.2.0, `nor_does_a_snapshot_that_missed_hundreds_of_revocations`
and `a_shore_that_slept_through_hundreds_of_revocations_and_a_refill_revives_no_token`.

**Cost.** About 70 bytes of a snapshot for each valid token.
