# 28.12: `token confirm` brings back a token that was revoked after the backup

**Found by** an independent check of suspected faults on real daemons.

**Seen.** A revoked token was refused after a restore only until `token confirm`, unless the operator remembered to revoke it again.

**Cause.** The checkpoint says that some token was revoked, but not which.

**Fix.** The postscript names the last twelve revocations, and `token confirm` leaves those tokens suspended. Revoking them by itself was
rejected, since the manual's `token revoke` would then fail.

**What is left.** Earlier revocations, and those that only boats on 0.4.0 have heard, still rest on the operator.

**Tests.** `a_token_that_the_boats_know_to_be_revoked_cannot_be_confirmed`.

**Cost.** Sixteen bytes for each in the postscript.

**An independent check of the fix** found two gaps. A `token confirm` before the boats' first answer stood, and now begins the restore
again if the checkpoint names a revocation that the log lacks. And a revocation left the postscript when its entry was archived; each
postscript now hands those on. `even_before_the_first_answer_or_once_its_revocation_is_archived` has both.
