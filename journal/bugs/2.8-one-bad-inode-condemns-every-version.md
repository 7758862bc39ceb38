# 2.8: one bad inode condemns every version

**Found by** an independent check of the boat's core.

**Seen.** `lstat` failed on one spare link, and the boat called all of its models damaged.

**Cause.** To learn about one name, the store listed the whole folder, and one bad entry failed the listing.

**Fix.** `Disk::entry` looks at one name. A version whose own folder cannot be listed is built anew beside it.

**Tests.** `a_name_that_cannot_be_looked_at`.

**Cost.** None.
