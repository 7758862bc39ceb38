# A boat that stops soon after another, and recovers, is never named

**Found by** an independent check of the clients and connectors.

**How it showed.** Two boats stopped their detectors 15 s apart, and recovered within the minute. Only the first was in
any notification.

**Cause.** Notifications about boats go in groups, one a minute. A boat whose group was not yet due was dropped, in the
hope of seeing its trouble again.

**Fix.** A spell of trouble is noted when it is first seen, and saved with the route's queue until its group goes.

**Tests.** `a_stop_that_ends_before_its_group_is_due_is_told_even_after_a_restart`, in `notify/triggers.rs`.

**Cost.** A notification can name a boat that has recovered.
