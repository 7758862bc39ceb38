# 14.5: `hold --wait` calls a hold confirmed that the boat never heard

**Seen.** By an independent check of the clients, in three ways: the hold was replaced, the boat was revoked, or the
command moved to a shore that lacked the order.

**Cause.** The command waited until no unconfirmed hold was shown.

**Fix.** It takes the order's number from shore's reply, and waits for a report that names that number, on every track
concerned. It exits with 8 if a later order has replaced it first.

**What else was tried or considered.** The number was first put in the view of the hold. But a hold of `0s` leaves that
view once it is confirmed, which can happen before a shore among several replies.

**Test.** `a_hold_or_a_log_that_shore_stops_asking_for_is_not_thereby_answered`.

**Cost.** Against a shore on 0.2.0, which does not give the number, the command exits with 8 after the order is taken.
So shores are upgraded first.
