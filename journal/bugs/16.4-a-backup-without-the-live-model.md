# 16.4: `backup` says nothing of a live model that it lacks

**Seen.** By a second independent check of backups, at a replacement shore that had 2% of the delta.

**Cause.** It verified only what happened to be there.

**Fix.** It works out whether each track's newest and newest staged versions can be built from the copy, and names those
that cannot. It still makes the backup, which holds all that shore has.

**Test.** `a_version_that_shore_cannot_build_is_named`.

**Cost.** None.
