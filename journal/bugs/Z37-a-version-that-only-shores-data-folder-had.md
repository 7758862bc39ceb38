# Z37: a version that only shore's data folder had

**Seen.** In the recorder's run 7762, with `disk.deltas = 2`. Version 4 was staged for all, and overtaken within 9 s, so no boat built it. Its delta was cleared away everywhere.
Shore then lost `data/` alone, and with it the only model. When every later version was rolled back, the fleet stayed on version 1. No alert came in the eight minutes that were left.

**Cause.** The second place kept only the deltas that the data folder kept, and it holds no models.
`bytes_lost` watched only the version on trial. Each new canary took that place for a few seconds, so its five minutes began again.

**Fix.** A copy stays in the second place, while there is room, if it is among the newest 64 deltas, or among the last 64 on the way to the version on trial or to the newest that is staged for all.
`disk.deltas` does not lower that. If shore lacks a version that it should have built, it takes back the deltas that lead to it, builds it, and clears them from `data/` again.
What boats say that they have built plays no part, since they may lie, or clear it away.

`bytes_lost` also watches the newest version that is staged for all.

**Tests.** In the simulator, `shore_outlives_its_data_folder`: its first three were seen to fail without the fix, and so was the story of `a_staged_version_outlives_it_however_many_releases_follow`, played with version 2 and 66 later ones.
For the alert, `a_lost_version_that_is_staged_for_all_raises_the_alert_while_a_later_one_is_on_trial`, which fails without it.

The recorder was run with that seed and two deltas, on the fix without its rule for more than 64 releases. It was not the variant that first showed the loss. No version was lost, and two checks broke.
A boat was ended by SIGHUP as it was paused, as in [Z19](Z19-a-model-that-nothing-can-repair.md). And `rollout --wait` exited 7, unconfirmed, when shore was killed 34 ms after the command began; the check allows that only for a kill before it.

**Cost.** With `disk.deltas` set, shore's second place now grows as it does by default, to 2.9 GB with deltas of 45 MB. If many releases follow a staged one, it can hold more: 192 deltas at the very most.
The oldest make way for a new release if there is no room. `data/` holds more than the limit only while a version is lacking. No format changes.

**What is left.** A copy that `data/` no longer has is neither checked nor made again, so it can be corrupt, or gone with an earlier loss of the second place.
And the deltas need a model to begin from. If no boat has any of the 64 versions before, the version is still lost with `data/`. `even_if_no_boat_has_any_of_the_sixty_four_before_it` is expected to fail.

**An attempt at that** kept every delta on the way, back to the factory's. With 69 releases, each staged for all, and a boat that was away throughout, the boat then ran the last; with the bound it did not.
The expected failure still failed, since it stages nothing until its oldest copies have gone. The attempt was dropped: nearly every release is on that way, so the second place would grow for ever,
by 2.3 GB a year with weekly ones. It shares the data folder's disk unless it is given another. A backup has the models.

**An independent check** drew 200 stories with random bases, stages, rollbacks and power cuts, in which shore lost `data/` before the boat came. The boat ended on the right version in all, where 129 had failed before.
