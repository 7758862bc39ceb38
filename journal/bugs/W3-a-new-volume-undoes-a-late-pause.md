# W3: a new volume of the audit log undoes a pause that comes late (open)

**Seen.** By an independent check, on real daemons. Only the second place had synced a pause, and it answered late at the next start. Meanwhile the audit log's volume filled.
When the pause came, the rollout was not paused.

**Cause.** A volume's heading repeats the rollout as shore knows it. Its serial has [jumped](C1-a-refused-order-takes-effect.md) past all that the second place holds, so it outranks the pause.

**Why it is open.** It takes both faults within a few entries of every 500th. A heading could wait for the second place, but one that is dead must not let a volume grow for ever. That has not been tried.

**Test.** `a_late_second_place_undoes_no_order::nor_does_a_new_volume_undo_a_pause_that_comes_late` is expected to fail.

**Meanwhile.** If shore restarts after trouble with its disks, see in `driftnet status` that a paused rollout still is.
