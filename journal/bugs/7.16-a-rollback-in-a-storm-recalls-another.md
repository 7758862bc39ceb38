# A rollback in a storm recalled another version

**Found by** the stories with a past ([entry 334](../334-what-the-stories-with-a-past-find.md)).

**How it showed.** Minutes after one version was rolled back, the lots recalled its neighbour in the ledger: "went from
0.900 to 0.732, while 9 of 9 that were held back went from 0.733 to 0.732". Every boat scored the same.

**Cause.** The lots assume that the draw has no bearing on a baseline. A rollback broke that in two ways, and in both only
the controls took a new baseline, in the storm.

| Rolled back | Why the controls measured again | Fix |
|---|---|---|
| The older version | They reverted, and the version of their baseline may have been sick. | The new baseline replaces the old only if it is not clearly worse. |
| The newer version | Their reports had had no room for the older one's baselines. | A toss leaves out a member whose baseline is not of the drawn boat's time. That also mends counts of crashes. |

A rollback also left one boat as "most" of a stage, while the others were last heard on the rolled-back version. Those
boats count now, as the ones that have moved on do.

**Tests.** `the_rollback_of_an_older_version_in_a_storm_does_not_recall_the_next`,
`the_rollback_of_a_newer_version_in_a_storm_does_not_recall_the_last` and
`the_first_boat_to_return_to_a_version_is_not_most_of_its_boats`, in `verdict`. All fail without the fix.

**What failed.** At first such a member stayed in its toss, and only gave no value. The toss could then never clear its
stage, and 154 good rollouts among three boats were unfinished, for 118. Leaving it out gave 109.

**What is left.** The first fix is on the boats, so those on 0.2.0 lack it. So does a boat that restarts within 90 s of its
revert.
