# B2: all the canaries died, and the release went to everyone

**How it showed.** Thirty canaries died a minute after their soak. Shore signed 100%, and never alerted.

**Cause.** A soak counted for 15 minutes after the last report, and a sixth of the whole stage was excused, which is more than all the canaries.

**Fix.** A promotion needs a quorum of each stage apart, heard in the last 3 minutes. Shore asks through the missing-report list. A stage without one is doubt.

**Test.** `a_release_whose_canaries_die_after_their_soak_goes_no_further_and_alerts`, `a_rollout_that_is_resumed_does_not_go_on_on_the_word_of_canaries_that_have_since_died`.

**Cost.** Up to 96 more reports every 90 s while a version is staged short of 100%, or its rollout is under way. [The costs of the whole design](B-old-evidence.md).

**An independent check** killed the canaries at other moments, and restarted shore. Before 100% the rollout was held, with an alert. After it, three things broke: there was no alert if the second stage died too, the alert ended when more boats died, and after a restart of shore the version was "healthy" for good. The canaries' silence is now counted up to the last word from any boat, and from shore's start for those that it has not heard; and it outranks an unfinished soak (`canaries_that_die_after_the_rollout_alert_however_many_die_with_them`, `dead_canaries_are_missed_after_a_restart_of_shore_too`). That mend has not been checked by anyone else.

**Two rests.** After a restart that alert could be off for 19 minutes, since canaries that had not been heard yet counted as present. If the stage had alerted, they now count as gone (`the_alert_for_dead_canaries_has_no_gap_after_a_restart_of_shore`).
And a fleet that died within 15 minutes of its canaries looked like a shore that is cut off. It still does, but shore now raises `hears_no_boat`, which is true of both
(`a_fleet_that_dies_all_at_once_raises_an_alert_until_a_boat_is_heard`). A fleet that is switched off for the night raises it too.
