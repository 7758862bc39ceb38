# Y1: a new volume of the audit log undoes a rollout that comes late (open)

**Seen.** By an independent check, on real daemons. Shore's data disk hung, so only the second place synced `rollout 3`, which exited 0. That place answered late at the next start, and meanwhile the audit log's volume filled.
When the order came it was in the log, but the rollout was that of version 2, paused.

**Cause.** That of [W3](W3-a-new-volume-undoes-a-late-pause.md): the heading outranks all that the second place holds. W3's fix makes a heading safe, but not true.

**Why it is open.** It takes both faults within a few entries of every 500th, and shore signs nothing wrong by itself. A heading would have to say that it is unsure, which changes its format. That has not been tried.

**Test.** `a_late_second_place_undoes_no_order::nor_does_a_new_volume_undo_a_rollout_that_comes_late` is expected to fail.

**Meanwhile.** Before you resume a rollout that shore paused, see in `driftnet status` that it is the one that you last ordered.
