# A revoked token's waiting rollback or retry is signed

**Found by** independent checks of several shores and of the connectors, and a review of the design.

**How it showed.** A token was revoked while its `retry` or `rollback` waited for a slow signer. The order was signed 6
s after the revocation was confirmed.

**Cause.** The queue for those two orders was the one of three that did not check the caller again.

**Fix.** Every order passes [the same check](../276-one-queue-of-orders.md) at every try. One of several shores also
stops sending a revoked token's draft to an etcd that does not answer; no test covers that part.

**Tests.** `a_revocation_overtakes_its_tokens_retry_and_rollback_too`, in `parts`.

**Cost.** None.
