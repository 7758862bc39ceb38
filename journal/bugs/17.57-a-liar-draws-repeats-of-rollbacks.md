# 17.57: a captured boat makes others repeat rollbacks (open)

**Found by** checks of short reminders and of the cap. [S1](S1-full-short-reminders.md) and [M1](M1-false-clock-under-a-cap.md) have the stories, and the attempts that failed.

**Cause.** A liar can name every rolled-back version, just as 30 returning boats would, and each neighbour then sends all of those rollbacks.

**Why it stays.** A summary can now start a revert, so it could stand in for them. But 0.2.0 cannot read one, and a returning boat is the likeliest to be on 0.2.0. To send fewer rollbacks was S1's first attempt, which kept a rolled-back model running six times as long.
It becomes a fix once no boat runs 0.2.0.

**Tests.** `naming_rolled_back_versions_draws_little_from_a_crowd_of_900` and `nor_does_a_false_clock_break_the_cap` are expected to fail.
