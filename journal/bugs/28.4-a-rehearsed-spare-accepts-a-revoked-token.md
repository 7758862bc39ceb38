# 28.4: a spare on which a restore was rehearsed accepts a revoked token

**Found by** an independent check of the operator's tools.

**Seen.** A backup was restored on a spare, with `vouch`, `token confirm` and `resume`. The real shore later paused the rollout and revoked
a token. When the spare took over, it took the token and staged the paused version, with no alert.

**Cause.** A restore excused any checkpoint of a lower term. Terms count restores along one line of copies, and the real shore stayed in
term 0.

**Fix.** A restore excuses only the checkpoint that it had heard, by name. The same mistake was in two more places. A shore that had not
caught up excused every checkpoint, even after the operator had confirmed its tokens out of range; it now begins the restore again. And an
archived entry counted as known if its position was low enough; a lone shore's headings now name the newest checkpoint instead.

**Tests.** `a_restore_that_was_rehearsed_excuses_no_later_order`, `an_order_in_the_first_seconds_of_a_real_restore_stands`,
`archiving_neither_hides_an_old_copy_nor_makes_one_up`.

**Cost.** An operator who vouches for a restored shore out of range must resume and confirm again if the boats then know of later orders.
