# Z36: one recall was told twice

**Seen.** In the recorder's run 7738. A version was rolled back on a boat, the release key was rotated, and the same order was given again. Shore woke someone a second time, under another id.

**Cause.** A rollback names its signer's epoch, so after a rotation the same order makes another record. Shore gave that an audit entry of its own, which passed for a new recall.

**Fix.** A rollback that is heard gets no entry if shore knows the release, and an earlier record has already rolled back every release of that number. It is still saved and passed on. An order at shore is always audited.

**Test.** `a_recall_that_is_signed_again_after_a_rotation_is_told_once` failed before.

**Cost.** The audit log does not show the second order, as it never did when there was no rotation in between.

**The case** was played again on seed 7749, and the recall was told once.
