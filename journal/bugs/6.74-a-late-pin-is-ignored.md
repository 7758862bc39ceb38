# A pin is confirmed and ignored if no stage below 100% follows

**Found by** an independent check of rollouts, on real daemons.

**How it showed.** With version 2 at 25% and a boat on hold, `rollout 2 --pin` of that boat was complete before the boat had
run the version. With `--stages 25` the boat was not even staged.

**Cause.** The verdict reads pins from the signed stages, and a stage of 100% had none.

**Fix.** A rollout's stage of 100% has the pins that no earlier stage had. An earlier pin is not repeated, since the
operator who promoted that stage did without its boat.

**Test.** `the_last_stage_awaits_a_boat_that_was_pinned_just_before_it`, in `parts`. It fails without the fix.

**What is left.** A pin is still ignored if the rollout has no stage left to sign, or if the stage of 100% is given by hand.
A refusal would have to spare an order that is only repeated, and another stage of the same share has no room for a further
boat. Neither has been tried. `a_rollout_with_no_stage_left_awaits_a_newly_pinned_boat`, in `parts`, is expected to fail.
