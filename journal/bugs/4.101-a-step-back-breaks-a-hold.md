# 4.101: a step back breaks a confirmed hold

**Found by** an independent check of boats and upgrades.

**Seen.** A boat had decided to step back, and was verifying the old version. `hold` exited with 0, and the model then changed.

**Cause.** A hold waited only for a move forward. Shore's hold also took its version when it was heard, and not when it came into force.

**Fix.** From the decision until the load, the crew's hold is refused and shore's is not confirmed, as during any other switch. Shore's hold names the version that the switch ends on.

**Tests.** `the_crews_hold_is_refused_until_it_has_ended` and `shores_hold_keeps_the_version_that_it_ended_on`.

**Cost.** The crew may have to repeat `hold` some seconds later.
