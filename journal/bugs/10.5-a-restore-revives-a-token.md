# 10.5: restoring a backup revived a token that was revoked later

**Found by** an audit of the manual against the promises. The manual only advised checking `token list`.

**Seen.** Back up, revoke a token, lose shore and restore it. The token worked from the first second.

**Cause.** The revocation was in no copy that was left, and shore trusted the backup.

**Fix.** A restore suspends every earlier token and raises an alert, until `driftnet token confirm`. So does the loss of `data/`, since the second place may be behind. See [281](../281-when-a-token-is-trusted.md).

**Tests.** `a_restore_brings_back_no_token_that_was_revoked_after_the_backup` and `a_restore_pauses_rollouts_and_suspends_tokens_only_if_the_shared_log_is_lost_too`.
Two older tests used a token straight after a restore, and now confirm it first.

**Cost.** Pipelines stop after a restore until someone gives that command.
