# 28.6: a rotation silently voids a waiver or a retry

**Found by** an independent check of the operator's tools, and an independent check of the record of orders.

**Seen.** A waiver came between the export and the import of a rotation. The boat went on waiting for a safe moment, and the audit log still
showed the waiver.

**Cause.** Both orders are signed as stages, but the log noted only plain stages for signing again.

**Fix.** The log keeps each release's waived and retried boats. After a rotation, shore draws up those orders afresh for the boats that lack
them, under numbers of the new epoch. Signing the old bytes again was rejected: a waiver is a stage, and would have let boats run a version
whose only stage was a thief's. They have a field of their own in the log, because a shore on 0.4.0 would take one for the stage whose date
it shares.

**Tests.** `a_waiver_and_a_retry_are_signed_again_for_their_own_boats`, `a_waiver_that_is_signed_again_stages_no_boat`.

**Cost.** If a release's last retry is voided, the boats of its earlier retries get one more try too.
