# 2.85: a displaced version breaks a later hold

**Found by** an independent check of the boat's fixes. The fix of [2.44](2.44-three-rollbacks-lead-to-the-factory-model.md) caused it.

**Seen.** Three rollbacks out of range led a boat to version 1. A minute later its crew held it. It met shore, and switched to 15 with 3,599 s of the hold left.

**Cause.** No hold barred a displaced version, whenever the hold had begun. Reading the code showed a second way past the hold: once the version's deltas were on the disk it became a fallback again, and a boat goes to its best fallback under any hold.

**Fix.** A hold lets through only the version that it is held on. When that version is rolled back, the hold passes to the displaced version that the revert should have reached. A displaced version becomes a fallback again only while the boat has a newer one that it has not fallen past. After that, going to it is a plain move forward.

**Tests.** `a_hold_from_after_a_revert_keeps_the_boat_from_a_displaced_version` fails without the fix. `a_hold_from_before_the_revert_does_not` keeps what 2.44 gained.

**Cost.** Once a revert has ended, the way to a displaced version needs a stage and a `check`, as any move forward does. A boat that restarts on the way without its second place stays on the fallback until the hold ends.
