# Three faults of the first fix for "staged is not loaded"

**Found by** an independent check of [that change](../820-staged-is-not-loaded.md), on real daemons. None was in 0.4.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A release whose build ran the canaries out of memory, again and again, was not recalled. The sound version that they ran was. | A crash counted against a staged release only from its `check`. | A start that finds the next version unbuilt, with its whole delta and its base on the disk, counts the crash against it. | `a_crash_as_the_boat_builds_a_staged_version_is_that_versions`, in `protocol` |
| When the window opened after 40 minutes, shore drew more canaries. | The wait now ends at the yes. For the seconds of the load, the boats were neither waiting nor on the release, and so long overdue. The end of a hold was the same. | Shore remembers when it last saw a staged boat wait or be held, and counts such a boat's lateness from then. | `a_stage_is_not_late_while_its_boats_load_after_a_long_wait`, in `verdict` |
| Canaries on 0.4.0 died as they loaded a release, and their newer neighbours only brought an alert. | Neighbours that had heard no word were taken to say that there had been no try. | That holds only for a boat that never reported its stage. A newer boat that knows its stage tells its neighbours, so one that did not is judged as 0.4.0 judged it. | `canaries_on_0_4_0_that_die_beside_newer_boats_recall_the_release`, in `verdict` |

The project's own `a_stopped_boat_and_one_that_cannot_load_are_told_apart_everywhere` found a fourth. A canary whose silence counted against
no version was no longer shown as out of contact, and no longer added to the fallen boats for an alert. It does both again.

**What is left.** A boat whose disk is too full to build the next version counts its crashes against that version.
