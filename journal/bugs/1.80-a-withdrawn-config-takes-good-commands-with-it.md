# 1.80: a withdrawn config that failed takes the good commands with it

**Found by** an independent check of the boat's fixes.

**Seen.** Config 2 gave the commands, and 3 inherited them. 4 failed its trial and was withdrawn. After a restart, a model's rollback ran neither `activate` nor `stop`.

**Cause.** The fix of 1.51 kept the commands and their source apart. The source changed as a trial began, and the commands only once they had worked. In reverse, an honest config that failed lent its name to a thief's commands.

**Fix.** The two are one value, proven or not. Withdrawn ones are also dropped in a look back, and from a place that answers late. The record keeps the eight values before, since a thief's config that works would otherwise cost the good commands just the same.

**Tests.** `a_withdrawn_config_that_failed_leaves_the_inherited_commands`, `and_so_does_one_that_worked`, `a_failed_trial_does_not_save_the_commands_of_a_withdrawn_config`. The last one at first passed on the faulty program too: it needs a config in between that inherits.

**Cost.** Up to ten manifests for each track. `detectors.json` changes its form. The earlier form, which was never released, is read as having no sources, and builds that wrote it cannot read this one.
