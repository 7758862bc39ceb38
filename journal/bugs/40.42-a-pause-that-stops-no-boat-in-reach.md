# 40.42: a rotation loses a pause that stops no boat in reach

**Found by** an independent check of the fix of [40.41](40.41-a-rotation-and-a-pause-that-shore-lacks.md), on real daemons, in two forms. In both, shore is
replaced in a pause, with the rollout key.

1. The boats in reach already ran the version. `status` showed no pause, and a staged boat that had been away loaded the version on its return.
2. `stage 2 --percent 100` succeeded and freed nobody. The boats told of the pause only once that stage made it stop them, and shore entered it over the stage.

**Cause.** Only a boat that a voided pause stopped told shore of it.

**Fix.** [Every boat that holds one does](../973-an-order-in-doubt.md).

**Tests.** `a_voided_pause_that_stops_no_boat_in_reach_stops_one_that_returns` and
`a_stage_by_hand_frees_its_boats_from_a_voided_pause_that_shores_backup_lacks`, on simulated fleets.

**Cost.** More boats report until shore answers. Any boat that missed a resume can have a shore with no record of it pause the rollout again, which `status` shows.
So can a pause that reaches shore only after a stage by hand.
