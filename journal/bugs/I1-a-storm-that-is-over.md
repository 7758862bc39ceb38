# I1: a long storm that was over excused a sick release

**How it showed.** A storm blew for two hours, and ended 15 or 45 minutes before a release went to 100%. Every boat fell from 0.95 to 0.75. If shore heard nobody for twelve minutes, or the boats restarted, nothing was recalled.

**Cause.** It came with the fix of [T1](T1-a-lucky-spell.md). The storm was still the usual score, so the fair weather passed for a rise that had yet to last, and was given up.

**Fix.** A baseline stands at once if the boat's last two five-minute means were as high.

**Tests.** `a_long_storm_that_is_over_excuses_no_fall_that_shore_hears_of_late`, `nor_one_on_boats_that_restart`.

**Cost.** A lucky spell of ten minutes before the stage holds a rollout, as one during it does.

**Still open.** The same, if the long storm ended less than 10 to 15 minutes before the stage, or after it. Under five minutes, a boat has the same scores as from a lucky spell and then a release that is better than the last, which must not be recalled.
It accuses the version for ten minutes all the same, so it takes an outage or a restart too. Short of 100% the comparison of scores holds the stage. `nor_does_one_that_has_only_just_ended` is expected to fail.

**An independent check** tried the other side: fair spells of 4 to 30 minutes before the stage, which ended seven minutes after it. No good release was recalled, and the staged rollouts were held, as in T1.

**Five minutes for ten were tried.** A baseline stood at once if the oldest two minutes of its five were as high. That would leave only the part that no rule can tell apart.
But every good rollout after a lucky spell of five or seven minutes was then held: 4,800 of 4,800 among 12 and 30 boats, where none had been. After four and a half minutes, 3 of 2,400 were recalled. It was not kept.
Wherever the limit lies, the two stories give the same scores, and this one also needs an outage or a restart, and no stages. Those runs found [I11](I11-a-spell-that-stands-on-some-boats.md).
