# 2.53: a rotation undoes a rollback that a summary proved

**Found by** two independent checks, of recorded runs and of the mesh.

**Seen.** A boat on an island overheard one hello, and reverted. After a routine rotation of the rollout key, it loaded the version again.

**Cause.** A summary stood only under the key in force, so that a rotation would end a thief's.

**Fix.** One that a boat has acted on stands for good, as a rollback does, and like that forbids nothing that is signed after the rotation. The thief could have signed rollbacks anyway. A summary under a retired key is still neither taken from the air nor passed on. The bars of [2.40](2.40-a-look-back-forgets-a-summarys-rollback.md) cover every track, since 0.2.0 drops a summary at a rotation. To drop the version's stages in the rotation would help only if its export had the rollback.

**Tests.** `no_rotation_undoes_a_rollback_that_it_has_only_from_a_summary`. The test before it had demanded the opposite, and now demands that a later release is free.

**Cost.** A boat that a thief's summary sent back stays there until the next release.

**A second fault, in the same story.** That boat did not pass the summary on, so its neighbours went on running the version. It does now, and shore signs any rollback that it has only from a summary. [358](../358-a-summary-spreads-as-a-rollback-does.md) has the reasons. The tests are `a_boat_that_has_only_a_summary_passes_it_on_even_after_a_restart` and `shore_records_a_summarys_rollback`. On four real daemons, the boat behind then reverted too.
