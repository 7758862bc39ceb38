# O14: an export cancels a restored shore's rollback

**Seen.** By an independent check of [Z6's fix](Z6-a-rollback-of-the-wrong-release.md), on real daemons. Version 2 was withdrawn after the backup, and another model was published as 2. The restored shore was alone.
`rollback 2` exited 0, and an export then brought the successor, which stayed live.

**Cause.** An export's manifests are audited as the operator's, and so passed for a publication that outranks the rollback.

**Fix.** Such an entry counts only once shore has compared records, since it publishes nothing before.

**Test.** `a_withdrawal_counts_as_a_recall::nor_does_an_export_that_brings_the_successor`. **Cost.** None.

**Tried.** An export in which the first version 2 was rolled back did not have its successor rolled back, in ten runs.
