# A rotation keeps a thief's number

**Found by.** An independent check of backup, restore and keys.

**How it showed.** A rotation kept a thief's rolled-back version 4294967295, and the fleet could never publish again.

**Cause.** Only the open epoch's releases can be withdrawn, and `rotate` listed only the live ones.

**Fix.** A rotation must leave one in 256 of the numbers that its epoch began with. Refusing every large jump would
have refused fleets that number by date. A fleet that has kept such a number already is not helped.

**What failed.** One in 16 refused a rotation that left 245 million numbers, which an existing test showed.

**Test.** `no_number_is_kept_that_leaves_none_to_publish`.

**Cost.** A fleet that jumps past about 4.28 billion on purpose must withdraw those versions to rotate.
