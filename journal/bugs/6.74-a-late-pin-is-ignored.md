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

**The first fix also broke `rollout --stages 100 --pin` in a fleet with a holdback,** which a later check of the fixes found. The pins were a fourth draw, boats take only three, and the
rollout was stuck. They now take the place of the turn to half the fleet: `a_rollout_straight_to_everyone_has_room_for_a_pin_beside_its_holdback`.

**The last of it.** Widening a stage by hand to 100% did without a pin that the narrower stage was still waiting for, even if the order named the boat again. The draw got a version's
remembered pins and the newly named ones as one list. It now gets the boats that the order names apart, and signs their pins again. A pin that is only remembered is still
dropped there, as `promote` drops it. The test is `a_pin_of_a_narrower_stage_is_awaited_only_if_the_order_names_it_again`, whose first half was an expected failure.
