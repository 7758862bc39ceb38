# B5: one recall cascaded down to the factory model

**How it showed.** After 4 was recalled, its canaries' scores took a moment to recover on 3. So 3 was recalled, and then 2.

**Cause.** The first low score after a revert began a new fall, dated after the old soak.

**Fix.** A boat that has not been well for six scores since a revert reports its fall as carried over: at time zero, with no baseline. Shore takes that for doubt, which alerts if it lasts.

**Test.** `a_fall_after_a_revert_counts_only_once_the_boat_has_been_well_again`, `a_fall_that_was_carried_over_from_a_revert_only_alerts`.

**Cost.** A fallback that is itself sick is not recalled on the word of boats that reverted to it; shore alerts. The report's format is the same.

**An independent check** reverted the canaries in a storm, 100 times; and on real daemons had two sick versions live at once over a good one, with a `health` that remembers 15 scores and a restart of shore. The good one was never recalled.
