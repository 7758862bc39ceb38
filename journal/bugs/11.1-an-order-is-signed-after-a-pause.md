# A promotion is signed after a confirmed pause

**Found by** an independent check of several shores, and a review of the design.

**How it showed.** With a signer that took 8 s, `promote` was followed by `pause`. The pause was confirmed, and 6 s
later shore signed 100%.

**Cause.** Orders waited in three queues, each with its own checks. One compared the percent and one the ledger's
digest, and a pause changes neither.

**Fix.** There is [one queue and one check](../276-one-queue-of-orders.md). A pause that takes effect refuses each
waiting `stage`, `promote`, `resume` or `rollout` of its version.

**Tests.** `a_pause_refuses_the_waiting_orders_that_would_widen_its_rollout_and_no_later_one`, in `parts`.

**Cost.** An order that races a pause can be refused, and must be given again.
