# 27.1: a publisher widens an approved rollout

**Seen.** By an independent check of the API, with no fault at all. Under the rule of two people, a version was approved
for 25%. The publisher repeated `rollout` until the rollout ended, and shore then staged it to 100%. The same repeat undid
a narrower approval in three to six tries of ten.

**Cause.** A lone shore checked the order against the committed state, while the entry that ended or narrowed the rollout
was on its way to the disk. The plan was worked out again when the order's own entry was applied, and by then the stages
had been cleared. Every order but a stage was checked in this way, so two tokens could also get one name.

**Fix.** A lone shore decides an order only while no entry is being saved, unless the order is a rollback, a pause or a
revocation. [800](../800-an-order-follows-the-log.md) has the design.

**Test.** `a_repeat_of_the_old_plan_does_not_undo_a_narrower_approval_that_is_being_saved`,
`two_tokens_that_are_made_at_once_cannot_share_a_name`, and for what must not wait,
`a_pause_and_a_rollback_wait_for_no_order_that_waits_for_the_disk`.

**Cost.** Orders that come together no longer share one sync. Behind a disk that hangs, an order is refused after up to 45
seconds, where it took 15.
