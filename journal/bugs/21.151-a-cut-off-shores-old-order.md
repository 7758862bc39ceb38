# 21.151: after a rotation, a cut-off shore's old order ends a confirmed hold

**Found by** an independent check of backups and upgrades.

**Seen.** One of three shores was off while a boat's short hold was replaced by one of six hours, and the rollout key was rotated. That shore
started with the new key and no backhaul. The boat came into its range, took the short hold again, and changed its model.

**Cause.** A boat takes any order under a new key. [21.60](21.60-a-backups-order-ends-a-hold.md) held back an old order only if it came from a backup, so we had mended one way of being old.

**Fix.** The same rule now applies whenever shore lacks its proof of being current: it lists a hold only for a boat that has reported an earlier one, or none.

**What is left.** A shore that is cut off while it runs may have a report from before both orders, and then still lists the old one.

**Test.** `a_shore_that_may_be_old_lists_a_hold_only_for_a_boat_that_is_behind_it`.

**Cost.** While shore may be old, a hold reaches a boat only after that boat's first report.

**Since fixed.** [A hold is now a length of time](../410-a-hold-is-a-length-of-time.md), which replaces the rule above and closes what was left.
