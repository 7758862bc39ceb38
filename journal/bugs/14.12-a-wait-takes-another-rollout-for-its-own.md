# 14.12: `rollout --wait` exits with 0 for a rollout that was replaced

**Seen.** By a second independent check of the clients. A plan of 50% and 100% was replaced by one of 50%, and the first
job was told that it was done.

**Cause.** The wait knew a rollout only by its version.

**Fix.** It remembers the entry that began its rollout, and exits with 5 if another plan follows before the end. The
same plan again is the same rollout, so a repeated job disturbs nobody. If that entry is archived during the wait, a
later replacement goes unnoticed.

**What else was tried or considered.** Comparing the plan with the one under way would be simpler, but a shore that is
behind would then show an earlier plan as the replacement.

**Test.** `a_wait_ends_when_another_plan_takes_the_place_of_its_own`.

**Cost.** None.
