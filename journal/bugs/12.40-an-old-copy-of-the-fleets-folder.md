# An old copy of the fleet's folder can split the fleet

**Found by** the project's own list of limits. Writing its test showed the part about labels.

**How it showed.** A copy of `fleet/` was taken, and the original then signed a change that shore imported. The copy signed
another.

- Two amendments for one place: a station that had the first refused the second. One that had missed the first took the
  second, and then refused shore's records for good.
- Two changes of one label: `import` exited with 0, and the one with the higher hash won. So a confirmed change was lost.
- A label from a copy that had missed a rotation: `import` exited with 0, and nothing changed.

**Cause.** Amendments form a chain, so a conflict is an error. Declarations form a set, from which the loser is dropped in
silence, because any older bundle has declarations that were rightly replaced since.

**Fix.** `import` of a file from the fleet's folder demands that every declaration, of the file and of the station, either stands
afterwards or has a successor with a higher serial number. A file that brings a new amendment is exempt, so that a thief's
labels cannot block a rotation or a revocation.

**Tried.** The first design refused any file that lacked a declaration of the station's below its own highest number. A fleet
that had once used two copies harmlessly, for different labels, could then have imported nothing more.

**What is left, and why.** Take a boat that has missed the newer amendment, and the old copy. Both are the same, byte for byte, as
in a history where that amendment was never signed, and there the boat must take a revocation that a crew carries to it. So
neither can refuse. Nor may the two branches merge later by a rule: whichever rule let a later amendment replace an earlier one
would let the thief of a retired root key undo its rotation. An audit suggested that every amendment need a fresh export. That only
moves the doubt to the export, and would break the documented `revoke`. In the same way, once either copy has changed one label
twice, its change looks like the other's successor.

**Later.** The claim that the branches cannot merge [was wrong](../434-crossing-between-branches.md). The computer that signs now
[prevents most splits, and shore alerts on the rest](../431-a-split-is-prevented-and-noticed.md).

**Tests.** `what_an_old_copy_signs_is_refused_if_it_would_be_lost_or_undo_a_change` failed before the fix.
`a_split_fleet.rs` has the alert and the mend.
