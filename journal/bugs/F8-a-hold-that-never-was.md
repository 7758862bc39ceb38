# F8: just after a start, status told of a hold that never was

**Seen.** `a_reboot_ends_a_hold` failed once on a busy machine: `held_for_s` was 1.

**Cause.** The daemon timed what was left of a hold, even nothing, from a later moment than the node's own clock showed. A `status` that came before the node's first step rounded the difference up.

**Fix.** The node is given the time that is left, and adds it to its own clock.

**Tests.** That one shows the bug only if the status wins a race. `a_status_that_comes_before_the_first_step_tells_of_no_hold` holds the start up until the status is waiting. It failed with the bug put back.

**Cost.** None.

**An independent check** read it, and found nothing.
