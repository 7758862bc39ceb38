# After a rollback, stages passed with no soak

**Found by** an independent check of a fleet with a past, on real daemons.

**How it showed.** Eleven of twelve boats were out of range when version 2 was rolled back. Version 3 was healthy at
100% with one boat soaked. The outside check also saw a fallback called healthy that five of 18 boats had never run.

**Cause.** One state, "excused", stood for a boat on hold, one on a newer version, and one last heard on a rolled-back
version. All three left the count.

**Fix.** They are three states. None is evidence, and only a boat on hold leaves the count.

**Tests.** `boats_that_were_last_heard_on_a_rolled_back_version_have_soaked_no_other`, in `parts`.

**Cost.** A rollout waits for those boats as for any others.
