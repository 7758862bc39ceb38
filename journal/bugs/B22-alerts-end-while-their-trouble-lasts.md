# B22: alerts ended while their trouble lasted

**How it showed.** "A boat could not revert" ended at a restart of shore, "cannot load" at the next `publish`, and "recalled" after about a thousand audit entries.

**Cause.** The first was only in the table of reports, which is never saved. The second was about the newest published version. The third was read from the two volumes in memory.

**Fix.** The audit log lists the boats that have no fallback whenever that changes, and a boat stays listed until it reports otherwise or is revoked. That list and a recall's alert are written again in each
new volume. `fleet_refusing` counts the boats that cannot load the version on trial.

**Tests.** `a_boat_that_could_not_revert_is_remembered_until_it_says_otherwise`, `a_recall_alerts_however_far_the_log_moves_on` and `publishing_does_not_end_the_count_of_boats_that_cannot_load`.
The case that first showed the third now runs into the limit of 1,000 releases. With `disk.releases = 2000` it fails before the fix and holds after.

**Cost.** An audit entry every five seconds at most, while such boats come and go. A restart within those seconds can miss the latest change.

**An independent check** found two more such alerts. A verdict's alert ended at each restart of shore, for 15 minutes: a judge now begins with the alert that the audit log last gave its stage, and keeps it until the stage is healthy (`a_doubt_alerts_through_a_restart_of_shore_until_it_is_settled`). So `in_doubt` is sent again after a restart. That mend has not been checked by anyone else. The other is in [B14](B14-recall-below-a-rolled-back-version.md).
