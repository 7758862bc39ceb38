# The end of a holdback staged newly labelled boats

**Found by** an independent check of labels, on real daemons.

**How it showed.** A boat gained a label while a rollout for that label held a boat back. It got the version when the
holdback ended, with no order.

**Cause.** Shore ended a holdback as `stage --percent 100` would, which looks at the labels afresh.

**Fix.** The stage that ends a holdback is limited to the boats that the last stage was meant for.

**Tests.** `a_holdback_is_named_when_the_rollout_is_complete_and_its_end_adds_no_other_boat`, in `parts`,
`a_stage_is_a_set_of_boats`.

**Cost.** None.
