# 16.22: damage beyond a model's parity loses it

**Found by** the project, as what was left of [Z19](Z19-a-model-that-nothing-can-repair.md).

**Seen.** A model at shore whose delta had been cleared away was lost if more of it was corrupt than its parity could repair.

**Cause.** The data folder had the only copy.

**Fix.** The copy of [16.21](16.21-the-data-folder-has-the-only-base.md) also repairs it. Sound blocks from either place count.

**Test.** `shore_keeps_spare_copies::it_is_also_repaired_with_no_parity`.

**Cost.** None beyond that of the copy.

**What is left.** `and_its_parity` is still expected to fail. Its shore has no second place, so it corrupts every copy that there is.
