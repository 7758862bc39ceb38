# I5: a shore that signs no lists kept to a wrong guess

**How it showed.** A shore without the rollout key heard two starts of a boat in the wrong order, as in [X2](X2-two-starts-in-the-wrong-order.md). It then ignored every report of the start that was running, until the boat restarted again.

**Cause.** A start that was already known could take the row only by naming a later list, and nobody signed one.

**Fix.** It also takes it with its second report in a row, once the start that is shown has missed a heartbeat.

**Test.** `a_shore_that_signs_no_lists_does_not_keep_to_a_wrong_guess`.

**Cost.** None. The wrong row can still stand for up to half an hour.

**An independent check** read it, and found by reading alone that the rule cuts both ways. Two late reports of an old start take the row of a boat that has been silent for 15 minutes, on such a shore.

That rule has since gone, with the guess: such a shore now [asks](X2-two-starts-in-the-wrong-order.md#the-fifth-a-question).
