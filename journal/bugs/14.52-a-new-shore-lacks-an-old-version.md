# A replacement shore knows nothing of an old version that a boat still runs

**Found by** an independent check of backups and keys, on real daemons.

**How it showed.** After 66 later releases, a new shore did not list an absent boat on the rolled-back version 2. If version 2
was live, and a held boat reported it, `rollback 2` said that there is no such version.

**Cause.** Boats pass on only recent manifests, and both the list and the rollback needed the manifest.

**Fix.** Every boat answers for a rollback whose manifest is gone ([entry 345](../345-who-answers-for-a-rollback.md)). A number
that is too old to be passed on can be rolled back without one, which harms nothing, since numbers only rise.

**Test.** `a_shore_that_never_had_an_old_versions_manifest_rolls_it_back_and_lists_its_boats`, in `parts`.
