# Z38: shore logs a disk error on a healthy disk

**Seen.** By an independent check: the outside check's `forgetting`, seed 7815. Shore built three versions in a chain, cleared the first away, and logged `disk_error` for one of its files.

**Cause.** [Z19's fix](Z19-a-model-that-nothing-can-repair.md) makes a model's parity as soon as it is built. It dropped the allowance for a version that is removed meanwhile.

**Fix.** A failure counts only if the version is still there.

**Test.** `a_version_that_is_removed_as_its_parity_is_made_is_no_disk_error` removes it at each step in turn.

**Cost.** None.
