# G3: a hold just after a boot stepped a boat back

**Seen.** By an independent check of [Z14's fix](Z14-a-start-below-a-repaired-model.md), which brought it. `recover` chose the repaired version 2, and the detector started on it. A hold was granted before the daemon's first load,
which then gave the detector version 1, with no rollback and under that hold.

**Cause.** Under a hold the daemon kept to the older version, whatever `current` led to.

**Fix.** A version that was left for damage counts as loaded again at a start, if `current` leads to it.

**Test.** `a_hold_after_a_boot_does_not_undo_what_recover_chose`.

**Cost.** One more reading of the data folder's names, at such a start.
