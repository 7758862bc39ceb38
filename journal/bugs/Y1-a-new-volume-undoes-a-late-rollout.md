# Y1: a new volume of the audit log undoes a rollout that comes late

**Seen.** By an independent check, on real daemons. Shore's data disk hung, so only the second place synced `rollout 3`, which exited 0. That place answered late at the next start, and meanwhile the audit log's volume filled.
When the order came it was in the log, but the rollout was that of version 2, paused.

**Cause.** That of [W3](W3-a-new-volume-undoes-a-late-pause.md): the heading outranks all that the second place holds. W3's fix makes a heading safe, but not true.

**Fix.** A heading gives no order of its own. It keeps the serial numbers of the entries that began and last switched the rollout, and counts as those entries again (`shore/src/steering.rs`).
So a late order has the effect that it would have had with no heading. If it comes so late that its volume is gone, shore writes a new heading before it archives the order. W3's needless pause has gone.

**Tests.** `a_late_second_place_undoes_no_order::nor_does_a_new_volume_undo_a_rollout_that_comes_late`, and `shore_stays_bounded::an_order_that_comes_back_after_its_volume_was_archived_still_counts`.

**Cost.** Two numbers in a heading's [tail](../../crates/store/README.md#formats). One that an earlier program wrote outranks what came before it, as it did.

**An independent check** let a heading outrank again, and then left out the extra heading. `an_order_that_comes_back_…` failed each time.
