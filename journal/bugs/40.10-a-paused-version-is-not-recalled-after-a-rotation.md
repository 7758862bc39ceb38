# 40.10: after a rotation, a paused version that falls sick is not recalled

**Found by** an independent check of the operator's tools.

**Seen.** A rollout was begun and paused while the export was on its way to the root key. After the import, three boats that ran the
version fell from 0.9 to 0.2. Five minutes later there was no verdict, and no alert said that nobody was watching.

**Cause.** Shore judges only staged boats. The rotation voided the stage, the boats kept the version, and shore signed no stage of a
paused version again.

**Fix.** Shore signs such a stage again as soon as one of its boats reports that it runs the version. That puts back what stood before
the rotation, and the pause goes on stopping the others.

**Rejected.** Judging the voided stage in shore's memory would not do, since boats measure only for the stages that they hold. A stage
for just the boats that run it would leave two stages with one date and one set of lots, which the verdict has never been tried on.

**What is left.** A stage that shore did not sign, or signed before `revoke shore`, may be a thief's, and stays void. The alert
`stage_voided` now says that shore does not judge the boats that run that version.

**Test.** `or_at_once_if_boats_run_it_so_that_shore_can_still_recall_it`.

**Cost.** A staged boat that does not obey the pause, such as one on 0.4.0, can switch, as it could before the rotation.
