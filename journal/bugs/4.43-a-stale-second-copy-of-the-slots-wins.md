# 4.43: a stale second copy of the slots wins

**Found by** an independent check of upgrades at sea.

**Seen.** A boat kept config 2, went back to the package of 0.2.0 and kept 3, and then got the new package again. Out of
range, it ran config 2.

**Cause.** The old launcher writes `slots.json` only to the data folder, and with no serial. Such a file always loses to a
copy that has one.

**Fix.** To let a file with no serial win would be wrong for a data folder that is restored from before the upgrade. The mark
of [2.42](2.42-an-emptied-data-folder-drops-the-kept-config.md) tells the two apart: such a folder has none.

**Tests.** `what_an_older_launcher_saved_last_outranks_the_second_copy`, and the one after it.

**Cost.** A data folder that is copied during such a return, and put back much later, brings its slots with it.
