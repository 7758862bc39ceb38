# A rotation voids a stage of the same share, and shore gives a false all-clear

**Found by** an independent check of clients' records, on real daemons.

**How it showed.** A rotation voided the end of a holdback, or a stage of 30% that was then signed again for other boats.
After a rollback, absent boats of the void stage ran the version, and were not listed.

**Cause.** Shore took the stages that stood for all that there had been, if they reached the percentage in its log.

**Fix.** Every boat answers for a release from before a rotation ([entry 345](../345-who-answers-for-a-rollback.md), which has the cost).

**Test.** `a_stage_that_a_rotation_voided_counts_though_another_of_its_share_was_signed`.
