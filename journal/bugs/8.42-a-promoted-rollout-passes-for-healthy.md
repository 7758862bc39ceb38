# `rollout --wait` exits 0 for a last stage that was never found healthy

**Found by** an independent list of the promises.

**Cause.** [Fix 8.1](8.1-a-stuck-last-stage.md) let `promote` complete a stuck rollout, and the wait took every complete
rollout for a healthy one.

**Fix.** It exits with 9, and the outcome is `promoted`. Shore's state keeps that beyond the archiving of the entry.

**Tests.** `promote_completes_a_rollout_only_once_its_last_stage_is_stuck`, in `parts`, and
`a_rollout_that_promote_completed_does_not_pass_for_healthy`, which gives a real shore that entry.
