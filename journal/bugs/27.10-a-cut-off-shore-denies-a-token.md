# 27.10: a cut-off shore denies that a token exists, and does not revoke it

**Seen.** By an independent check of the API. A token was made at one shore, and revoked at another that lacked etcd. The
answer was 404, and the token went on working.

**Cause.** The shore went by its own state, whether or not that was current.

**Fix.** One of several shores that does not know the name first reads the shared log. If that fails within two seconds,
it enters the revocation by name, which the log already applied in that way.

**Test.** `a_cut_off_shore_revokes_a_token_that_it_has_not_heard_of`.

**Cost.** A misspelt name succeeds at a shore that is cut off, with a warning.
