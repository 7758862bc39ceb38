# Revoked boats filled a stage's share

**Found by** an independent check of labels, on real daemons.

**How it showed.** Two of eight boats were staged and then revoked. A stage of 30% included none of the six that were
left.

**Cause.** The draw took the length of the signed set for the number of staged boats. So did the turns of the last
stage, and the verdict's request for more canaries.

**Fix.** All three [count the enrolled boats](../311-a-stage-is-a-set-of-boats.md).

**Tests.** `revoked_boats_fill_no_share` and `revoked_canaries_are_replaced`, in `parts`, `a_stage_is_a_set_of_boats`.

**Cost.** None.
