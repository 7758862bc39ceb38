# 2.55: `guard` and `recover` pass a version if the second disk is not there

**Found by** an independent check of the mesh and the boat.

**Seen.** With an old `data/`, both passed a rolled-back version if `second` was a link to a missing disk, or had a bad sector.

**Cause.** A link that leads nowhere read as an empty place, and a bad sector as zeros.

**Fix.** Both count as unread.

**Tests.** `so_does_a_link_to_a_disk_that_has_not_come_up`. Only the check's script has the bad sector.

**Cost.** A bare mount point still looks like a new, empty place.
