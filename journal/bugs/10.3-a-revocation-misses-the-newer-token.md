# 10.3: `token revoke NAME` at a cut-off shore missed a newer token of that name

**Found by** an independent check of several shores.

**Seen.** While a shore was cut off, `ci` was replaced elsewhere. Revoking `ci` at that shore succeeded, and after healing every shore accepted `ci`.

**Cause.** The entry revoked only the hashes that its shore knew.

**Fix.** It also revokes whatever token has the name at its place in the log, which for a late entry is the end. The warning had said that the token could only "look and roll back" at the other shores, and now says that it may still work there.

**Test.** `a_late_revocation_takes_the_newest_token_of_its_name_and_none_that_is_made_afterwards`.

**Cost.** A replacement that is made under the same name while that shore is still cut off is revoked too. Only the two shores' wall clocks could say which came first, and a token that ends wrongly is the safer mistake.
