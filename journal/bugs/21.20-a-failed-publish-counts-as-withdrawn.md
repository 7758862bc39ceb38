# A failed `publish` counts as withdrawn after a rotation

**Found by** an independent check of status and publishing.

**How it showed.** An upload was cut off, and a rotation followed. The repeated `publish` took the next number, and
asked whether the bytes of a withdrawn version were meant.

**Cause.** [Fix 21.1](21.1-a-rotation-frees-numbers-and-forgets-rollbacks.md) listed a release before its upload, since
the reply might be lost.

**Fix.** Shore's log covers a lost reply, so the publisher lists a release only once it is out.

**Test.** `an_upload_that_crosses_a_rotation_is_refused_and_leaves_no_trace`, whose repeat must get the same number
unasked.
