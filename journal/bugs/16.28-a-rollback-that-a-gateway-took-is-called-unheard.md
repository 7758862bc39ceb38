# 16.28: a rollback that only a gateway took is called unheard

**Found by** an independent check of the backhaul and of bundles. **It is open.**

**Seen.** Shore heard only a gateway. A rollback reached that at once, and `rollback` warned that no other station had said
that it had it.

**Cause.** The command counts neighbours on the air and the shared log. On the backhaul no message confirms a record:
`Records::known` holds what a peer has been sent, and `InStep` comes once, when the two meet.

**Why it is open.** To count a connected gateway would drop the warning when its link has just faded, which is when it matters.
A fix needs a receipt that 0.2.0 can take, and we have not tried one. The warning errs on the safe side.

**Test.** `a_rollback_that_only_a_gateway_took_is_not_called_unheard`, an expected failure.
