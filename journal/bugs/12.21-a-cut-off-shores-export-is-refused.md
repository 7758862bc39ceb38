# A boat refuses a cut-off shore's export, and the rollback in it

**Found by** an independent check of gateways, rotations and backups.

**How it showed.** A cut-off shore rolled version 2 back and exported, while the others withdrew an unstaged release. A
boat refused the file as "signed before the keys were rotated", and went on running the bad model. With no rotation at
all, a second shore that also lacked a majority refused the file too.

**Cause.** The fix of 12.4 caused both. It marked an export that may be old by leaving out the charter, which is the
reader's only sign of an export. So outdated records were no longer passed over, and the last delta was taken for a new
release.

**Fix.** Such an export keeps its charter, and has one record twice in a row. Only one with no records lacks the
charter, and it has nothing to import.

**What else was tried or considered.** The new reader could have guessed the kind of bundle from its records. But a
boat's `import` is the packaged one, often of 0.2.0, and that would still have refused the file.

**Test.** `its_export_carries_a_rollback_across_a_withdrawal_that_it_missed`.

**Cost.** The `rotate` of 0.2.0 does not see the mark, and signs by such an export as it always did.
