# A9: a version was activated after a rotation had voided its stage

**Seen.** The rotation came during `check`, and the boat went on.

**Cause.** The stage was looked at only before the change began.

**Fix.** A move forward gives way at any step once no stage allows it.

**Tests.** `not_to_a_version_whose_stage_a_rotation_has_voided_meanwhile`, in `a_boat_steps_only_where_it_may`.

**Cost.** None.

**An independent check** voided the stage during `activate`, and killed the daemon a second later. The boat never loaded the version, and `current` went back.
