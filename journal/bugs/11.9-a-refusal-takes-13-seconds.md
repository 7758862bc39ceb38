# A refusal for lack of a majority takes 13 seconds

**Found by** the outside check, in a random run with a cut-off shore.

**How it showed.** A pause at a shore that was cut off from etcd was refused after 13 s. The manual promises 12.

**Cause.** The order waited for the whole 12 s, and shore noticed that only at its next turn, up to a second later.

**Fix.** The wait is 10.5 s, which leaves room for the turn and for the command.

**What cannot be fixed.** A cut-off shore still cannot pause a rollout. The others cannot hear it, and would sign the
next stage past a pause that it had confirmed. It can roll the version back.

**Tests.** `an_order_behind_one_that_was_sent_is_refused_within_twelve_seconds`, in `parts`, demands the refusal at the
eleventh turn.

**Cost.** An outage of etcd that lasts between 10.5 and 12 s refuses orders that would have got through.
