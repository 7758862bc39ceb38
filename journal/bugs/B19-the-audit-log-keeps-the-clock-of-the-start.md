# B19: the audit log kept the clock of shore's start

**Cause.** The wall clock was read once. If it was put right later, every entry was still dated by the wrong one.

**Fix.** The daemon gives shore the wall clock each time that it wakes.

**Test.** `the_audit_log_follows_the_clock`.

**Cost.** Times in the log can go backwards when the clock does. The serial numbers give the order.

**An independent check** set shore's clock 400 days ahead, then to 1970, then right, with a restart between. Each entry had the time of its moment, and a recall after that was still notified. It held.
