# One entry that is too large for etcd stops every shore

**Found by** an independent check of several shores.

**How it showed.** A rollout pinned one boat 140,000 times. The next heading held that plan twice, and etcd refused it.
No shore took any order from then on.

**Cause.** Nothing bounded a plan. A draft was sent with every read, so one that etcd would never take made every read
fail.

**Fix.** The plans of all rollouts under way may take 256 KiB together. After a failed request, shore drops any draft of
its own and only reads, and then waiting orders go first. That also keeps a stage from being committed after a long
outage, on a verdict from before it.

**What is left.** A part of an import can take 2 MiB. An etcd that runs with its own default limit, and not the unit's,
refuses that, and the import exits with 7 after 30 s.

**Tests.** `a_plan_that_would_not_fit_in_a_heading_is_refused` and `a_heading_that_etcd_refuses_holds_up_no_order`, in
`parts`.

**Cost.** After one failed request, a stage of shore's own waits up to 10 s.
