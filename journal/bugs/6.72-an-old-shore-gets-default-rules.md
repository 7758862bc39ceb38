# A new command resets a version's rules at a shore on 0.2.0

**Found by** an independent check of rollouts, on real daemons.

**How it showed.** `stage 2 --percent 50` exited 0, and put the soak, the drop, the metrics and the step back at their
defaults.

**Cause.** A shore on 0.2.0 takes an order's rules whole. Since [entry 344](../344-one-home-for-a-versions-settings.md), the
command filled in the defaults for whatever was not named.

**Fix.** The command fills in the rules in force, as it did before. A later shore still goes only by what is named.

**Test.** `a_shore_that_reads_only_whole_plans_keeps_the_rules_too`, in `daemons`, hides the new field from shore. It fails
without the fix.

**Cost.** `stage` and `rollout` again ask shore two questions before they give their order. At a shore on 0.2.0, the other
settings last only as long as that release keeps them.
