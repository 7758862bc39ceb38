# B17: `wait` outlasted its `--timeout`

**How it showed.** With shore frozen, `wait --timeout 5s` had not returned after 45 s. On a timeout it also said "Shore goes on with it" of a shore that was dead or paused.

**Cause.** Each request waited five minutes for its reply.

**Fix.** Each waits only for the time that is left. A timeout repeats what was last seen.

**Test.** `a_timeout_holds_though_shore_is_frozen`. **Cost.** None.

**An independent check** froze shore in the middle of a wait, which held, and before the order of `rollout --wait --timeout`, which did not return. The order now waits for the timeout, or 10 s if that is longer, and then exits 1, as not confirmed (`a_timeout_holds_though_shore_is_frozen_before_the_order`). That mend has not been checked by anyone else.
