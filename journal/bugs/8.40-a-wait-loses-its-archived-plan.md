# `rollout --wait` exits 0 for a replaced rollout, once its beginning is archived

**Found by** an independent check of clients' records, on real daemons.

**How it showed.** A pipeline waited at a gate while holds filled the audit log. A rollout to 25% replaced its own, and it
exited with 0.

**Cause.** The wait looked for other plans after its own entry, in the part of the log that is not archived.

**Fix.** Shore's state counts how often each version's plan was replaced, and the wait compares that number.

**Test.** `a_wait_sees_that_its_plan_is_replaced_after_its_beginning_was_archived`.

**Cost.** A shore on 0.2.0 has no such count, so a wait there follows the new plan, as it did under 0.2.0.
