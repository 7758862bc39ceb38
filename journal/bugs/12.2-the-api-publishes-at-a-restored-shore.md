# 12.2: a restored shore publishes by API before it meets a boat

**Found by** an independent check of restores.

**Seen.** A pipeline fetched `/v1/records`, signed, and posted a second version 2. Suspending the tokens later hid this, until `token confirm`.

**Cause.** Only the commands waited for a restored shore.

**Fix.** [The gate](../302-one-gate-for-being-current.md) is in the daemon, which refuses the release, and the routes for exports answer 409.

**Tests.** `a_restored_shore_takes_no_release_by_api_until_the_operator_vouches`.

**Cost.** Those routes wait up to 30 s before they refuse.
