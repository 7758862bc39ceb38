# 12.4: an export at a cut-off shore withdraws a release

**Found by** an independent check of several shores.

**Seen.** The runbook's three commands succeeded at a cut-off shore, and the rotation withdrew a release that the others had confirmed.

**Cause.** `export` asked only whether shore was restored.

**Fix.** [The gate](../302-one-gate-for-being-current.md) has it warn and mark the export, which `rotate` and `publish` refuse.

**Tests.** `a_shore_that_has_just_lost_etcd_gives_no_answer_but_a_rollback`.

**Cost.** With etcd down, the export for a rotation must come from a boat.
