# Z15: `wait` calls the successor of a withdrawn version recalled

**Seen.** By an independent check of [Z4's fix](Z4-a-successor-inherits-a-stage.md), on real daemons. Version 2 was withdrawn during its rollout, and another model was published as 2. `rollout 2 wait` exited 3, and said that it was recalled.

**Cause.** `wait` takes the entry that ended the old release's rollout for the new one's.

**Fix.** While a live release has the number, `wait` reads back only to a withdrawal, or to a rollout that one ended.

**Test.** `its_successor_is_not_recalled_by_the_end_of_its_rollout`. **Cost.** None.

**An independent check** restarted shore before the withdrawal, and found [O13](O13-a-successor-is-called-complete.md).
