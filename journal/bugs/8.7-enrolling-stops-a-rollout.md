# Enrolling boats stopped a rollout that was in doubt

**Found by** an independent check of staged rollouts, on real daemons.

**How it showed.** Fourteen boats were enrolled while twelve were at 25%. The verdict asked for three more canaries, and
shore paused the rollout because "stages only widen". It did so again after each `resume`.

**Cause.** Six of 26 boats are less than 25%, and shore compared the percentages. An extra draw also ignored
`--exclude`, and paused the rollout if too few boats were left.

**Fix.** [Stages are compared by their boats](../311-a-stage-is-a-set-of-boats.md). An extra draw takes as many boats as
exclusions leave. If they leave none, the verdict is told that no draw can follow, and alerts.

**Tests.** `a_fleet_that_has_grown_gets_an_extra_draw`, `a_smaller_share_of_a_larger_fleet_widens_a_stage` and
`an_extra_draw_takes_the_boats_that_exclusions_leave`, in `parts`, `a_stage_is_a_set_of_boats`.

**Cost.** After an enrolment, the percentage that `status` shows for a stage can be more than its share of the fleet.
