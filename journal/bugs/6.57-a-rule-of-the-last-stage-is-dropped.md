# A rule that is named in the last stage goes when the rollout completes

**Found by** an independent check of the verdict, on real daemons.

**How it showed.** `rollout` named a latency in the last stage's soak. `stage` then ended the holdback, and found the
version healthy at ten times the latency.

**Cause.** No stage was signed with the rule, and `in_force` (`driftnet`, `commands/rules.rs`) drops it once the rollout
is complete.

**Fix.** The settings belong to the version, and outlast its rollout ([entry 344](../344-one-home-for-a-versions-settings.md)). The rule applies from the
next stage, such as the holdback's end, and the command's warning now names the order that signs one at once.

**Test.** `the_end_of_a_holdback_has_a_rule_that_was_named_in_the_last_stage`, in `parts`.
