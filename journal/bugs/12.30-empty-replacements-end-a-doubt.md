# Empty replacements end a log's doubt

**Found by** an independent check of restored shores.

**How it showed.** One shore was off while version 3 reached every boat. The other two and etcd were lost, and replaced
as the manual says. With no boat in range, the shores called themselves current. `export`, `rotate` and `import` gave no
warning, and every boat went to the factory model.

**Cause.** An empty shore counted among those that had merged their logs.

**Fix.** A shore with no past [enters a restore](../340-the-shores-word.md) if it finds the log in doubt. Only the boats
or `vouch` end that.

**Tests.** `shores_that_were_replaced_or_restored_cannot_speak_for_what_the_lost_ones_knew`.
`one_shore_is_replaced_with_no_trace_in_a_log_that_is_whole` guards the plain case.

**Cost.** If etcd and any shore are lost together, the rollouts are paused and the tokens are suspended.

**A refill that [looked like a first filling](../304-a-seal-on-the-shared-log.md)** raised no doubt at all. The first shore's
[bookmark](../371-a-bookmark-outside-both-places.md) now says that it has shared a log, and it then fills an empty one
under a broken seal. `even_if_the_first_shore_has_been_off_since_the_fleet_grew` shows that.

**What is left.** 0.2.0 leaves no bookmark, and marks no entry. A first shore that has not read the log since it ran 0.2.0
has just what a lone shore has that now grows to three, and that one must not be in doubt. `or_since_it_last_ran_0_2_0` is
expected to fail.
