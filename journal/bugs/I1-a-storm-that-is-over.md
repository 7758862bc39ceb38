# I1: a long storm that was over excused a sick release

**How it showed.** A storm blew for two hours, and ended 15 or 45 minutes before a release went to 100%. Every boat fell from 0.95 to 0.75. If shore heard nobody for twelve minutes, or the boats restarted, nothing was recalled.

**Cause.** It came with the fix of [T1](T1-a-lucky-spell.md). The storm was still the usual score, so the fair weather passed for a rise that had yet to last, and was given up.

**Fix.** A baseline stands at once if the boat's last two five-minute means were as high.

**Tests.** `a_long_storm_that_is_over_excuses_no_fall_that_shore_hears_of_late`, `nor_one_on_boats_that_restart`.

**Cost.** A lucky spell of ten minutes before the stage holds a rollout, as one during it does.

**Still open.** The same, if the long storm ended less than 10 to 15 minutes before the stage, or after it. Under five minutes, a boat has the same scores as from a lucky spell and then a release that is better than the last, which must not be recalled.
It accuses the version for ten minutes all the same, so it takes an outage or a restart too. Short of 100% the comparison of scores holds the stage. `nor_does_one_that_has_only_just_ended` is expected to fail.

**An independent check** tried the other side: fair spells of 4 to 30 minutes before the stage, which ended seven minutes after it. No good release was recalled, and the staged rollouts were held, as in T1.
