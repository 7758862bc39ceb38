# A rollout straight to 100% gives no warning

**Found by** a rerun of the older cases, on real daemons.

**Cause.** The command took any stage in shore's reply for an earlier one. But shore can sign the rollout's own first stage
before it replies.

**Fix.** Only a stage below 100% counts as canaries.

**Test.** `a_rollout_with_no_canaries_is_questioned_even_if_shore_signs_it_at_once`.
