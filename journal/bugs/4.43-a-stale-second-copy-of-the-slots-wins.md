# 4.43: a stale second copy of the slots wins (open)

**Found by** an independent check of upgrades at sea.

**Seen.** A boat kept config 2, went back to the package of 0.2.0 and kept 3, and then got the new package again. Out of
range, it ran config 2.

**Cause.** The old launcher writes `slots.json` only to the data folder, and with no serial. Such a file always loses to a
copy that has one.

**Fix.** None was tried. To let a file with no serial win would be wrong for a data folder that is restored from before the
upgrade, so a fix must tell the two apart.

**Tests.** `what_an_older_launcher_saved_last_outranks_the_second_copy`, which is expected to fail.
