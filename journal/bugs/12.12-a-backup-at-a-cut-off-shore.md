# 12.12: `backup` at a cut-off shore silently lacks confirmed releases

**Found by** an independent check of several shores.

**Seen.** The backup lacked a release that the other shores had confirmed, and said nothing.

**Cause.** `backup` read only the disk.

**Fix.** At one of several shores it first asks the daemon for a proved status, and warns if it gets none. It is still made, since it may be the last copy, and a shore that is restored from it must prove itself anyway.

**Tests.** `a_shore_that_has_just_lost_etcd_gives_no_answer_but_a_rollback`.

**Cost.** It can wait 11 s for etcd.
