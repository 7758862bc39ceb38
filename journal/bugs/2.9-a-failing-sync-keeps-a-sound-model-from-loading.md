# 2.9: a failing sync keeps a sound model from loading

**Found by** an independent check of the boat's core.

**Seen.** A boat whose disk gave EIO on every write, or hung, never ran `activate`, though `current` was right.

**Cause.** A swap that had nothing to move still synced the folder, and forgave only two kinds of error.

**Fix.** It syncs only if this process has moved the link and not yet synced that. Opening the store syncs what an
earlier one left.

**Tests.** `a_disk_that_fails_or_hangs_on_every_write`.

**Cost.** None.
