# V1: a hold was granted though `current` had moved

**Seen.** An independent check found it in virtual time. [R2's fix](R2-a-hung-swap.md) brought it. A swap hung for a minute and then ended, and `hold` was granted while the version was
verified again. The disk hung again before `current` could go back, and a detector that restarted by itself loaded the new version under the hold.

**Cause.** `hold` took any step that verifies to come before the swap.

**Fix.** It is refused once the swap has ended, as it was before R2's fix. Nobody else has checked this fix.

**Test.** `a_hold_stops_only_moves_forward::even_while_the_version_is_verified_again_after_a_hung_swap`, seen to fail.

**Cost.** None.
