# A restored shore that is given the amendments gives a false all-clear

**Found by** an independent check of backups and keys, on real daemons.

**How it showed.** An absent boat ran a version that was withdrawn after the backup. The restored shore listed it if the
rotation came by radio, and not if the operator imported it.

**Cause.** [Fix 12.13](12.13-a-restored-shore-misses-a-withdrawal.md) read a rotation's marks only if it came by radio.

**Fix.** Shore always reads them ([entry 345](../345-who-answers-for-a-rollback.md)).

**Test.** `a_restored_shore_lists_a_boat_on_a_withdrawn_version_that_the_fleet_has_moved_past` shows that the list needs no
entry in the log.
