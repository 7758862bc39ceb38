# 16.28: a rollback that only a gateway took is called unheard

**Found by** an independent check of the backhaul and of bundles.

**Seen.** Shore heard only a gateway. A rollback reached that at once, and `rollback` warned that no other station had said
that it had it.

**Cause.** The command counts neighbours on the air and the shared log. On the backhaul no message confirms a record:
`Records::known` holds what a peer has been sent, and `InStep` comes once, when the two meet.

**Fix.** Each end of a connection sends the digest of its records whenever that changes, as a hello does on the air. A peer
whose digest is this station's own counts like a neighbour in step. To count every connected gateway would have dropped the
warning when its link has just faded, which is when it matters.

**Cost.** One small message for each change. A gateway on 0.2.0 sends none, so the warning stays until it is upgraded.

**Test.** `a_gateway_counts_as_having_a_rollback_once_it_has_said_so`, in `daemons`, which also pauses the gateway and demands
the warning. It fails without the fix. It replaces the expected failure, which needed the gateway to answer within seconds.
