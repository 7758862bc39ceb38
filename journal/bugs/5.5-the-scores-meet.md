# A sick release passed when weather made the scores meet

**Found by** an independent check of 0.1.0 ([I7](I7-promoted-as-a-storm-begins.md)).

**How it showed.** Some canaries were clearly worse than their neighbours, but too few for a recall. A storm took the
neighbours down to the same score, and the stage passed.

**Cause.** The verdict had no memory, and a report reaches back five minutes. After that, the reports are those of a
good release in a storm.

**Fix.** Shore remembers a *shortfall*: a canary that stayed a drop behind each of its nearest neighbours for six slots,
beyond its own noise. That boat is well only once it nears the level that it should have had. Shortfalls are stored with
the finding, so they outlast a restart.

**What failed.** At first any boat that had gained less than its neighbours had a shortfall. That left 55 of those 1,000
unfinished, and 24 of 300 among 900 boats, probably because a storm that lifts from the neighbours gives the canary a
level that it never had. So the boat must also have fallen, or be lower than they are. That gave 16. Taking none at the
last stage, where the held-back boats are far apart, gave 13.

**Tests.** `a_storm_that_takes_the_other_boats_down_to_the_sick_ones_passes_nothing`, in `verdict`,
`healthy_must_be_shown`. `a_sick_release_does_not_pass_when_a_storm_makes_the_scores_meet`, in `parts`.

**Cost.** Of 1,000 good rollouts among 100 boats, 13 were unfinished after 80 minutes, for 11 with no shortfalls.

**What is left.** A storm that hides the sickness from the first minute, and a sickness that pauses for four, cannot be
told from a good release. The log keeps 32 shortfalls, and only those of a stage that is not healthy.
