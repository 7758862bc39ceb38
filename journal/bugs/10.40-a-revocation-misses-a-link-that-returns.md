# 10.40: a revocation never crossed a link that came back

**Found by** an independent check of several shores.

**Seen.** etcd was down, and one shore's cable was out during `token revoke`. Long after the cable was back, the token
rolled a version back there.

**Cause.** Each shore announced a revocation once, to the shores that were connected at that moment.

**Fix.** Whenever a link to a shore comes up, a shore repeats the revocations that it has not archived. The receiver
also takes one that has its place in the shared log already, if the token is valid there. It does not place again one
that it has archived.

**Test.** `a_revocation_crosses_a_link_that_comes_back`.

**Cost.** At each connection, every connected shore is sent one small message for each such revocation.
