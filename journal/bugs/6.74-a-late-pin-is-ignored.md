# A pin is confirmed and ignored if no stage below 100% follows

**Found by** an independent check of rollouts, on real daemons.

**How it showed.** With version 2 at 25% and a boat on hold, `rollout 2 --pin` of that boat was complete before the boat had
run the version. With `--stages 25` the boat was not even staged.

**Cause.** The verdict reads pins from the signed stages, and a stage of 100% had none.

**Fix.** A rollout's stage of 100% has the pins that no earlier stage had. An earlier pin is not repeated, since the
operator who promoted that stage did without its boat.

**Test.** `the_last_stage_awaits_a_boat_that_was_pinned_just_before_it`, in `parts`. It fails without the fix.

**The rest.** A stage of 100% that is given by hand now has its new pins too. A rollout with no stage left to sign is refused if
it has a pin that no signed stage has, which spares an order that is only repeated. We did not have shore sign another stage
of the same share, since that has no room for a further boat.

Both tests failed first: `a_stage_for_everyone_by_hand_awaits_its_pinned_boat` and
`a_pin_is_refused_if_no_stage_is_left_to_await_it_unless_the_order_is_a_repeat`. The random orders of
`whatever_orders_and_restarts_come_each_stage_has_what_was_last_named` no longer include the one that is now refused.

**An independent check of the fix** gave `stage 2 --percent 100 --pin` twice, as a pipeline does after a lost answer. The second stage left the pin out, since an earlier one had it,
and the rollout completed without the boat. A stage by hand now repeats the pins of an earlier stage for everyone. The first of those two tests has that case.
