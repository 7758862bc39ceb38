# 13.8: a dead etcd member raises no alert

**Found by** an independent check of several shores.

**Seen.** One of three members was dead, and all looked well until the next fault.

**Cause.** A shore talks to one member, and moves on silently if that fails.

**Fix.** Each shore tries every configured member. One that fails for 30 s, while the log can be read, raises the alert `shore`.

**Tests.** `a_member_of_etcd_that_stays_silent_raises_an_alert` and `a_dead_member_of_etcd_is_named_though_no_shore_uses_it`.

**Cost.** One thread, and a read of each member every 5 s. A dead machine raises two alerts.
