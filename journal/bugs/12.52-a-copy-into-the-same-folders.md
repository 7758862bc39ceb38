# An old copy that is unpacked into the same folders brings back a revoked token

**Found by** an independent check of restored and replaced shores, on real daemons.

**How it showed.** An archive of both places was unpacked into the existing `data/` and `second/`. Shore did not count as restored.

**Cause.** Shore knows a copy [by its folders' times of birth](../341-where-shores-disks-are.md), which this keeps.

**No fix was tried.** `places.json` could also note how far the log has come.

**Test.** None yet.
