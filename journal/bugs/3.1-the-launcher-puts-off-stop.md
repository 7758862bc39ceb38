# 3.1: on a hung disk, the launcher put off `stop` by 20 s for each kept release

**Seen.** By independent checks of the boat and of upgrades. The daemon was killed in a revert, and the rolled-back model ran for 61 s.

**Cause.** No daemon runs while the launcher verifies its slots, and the next one began its own 20 s afresh.

**Fix.** A [deputy](../261-a-deputy-keeps-the-deadline.md) runs `stop` on time with no daemon, and a slow start heeds the deadline that the last run noted. The check's script then had the model off after 20 s.

**Test.** `a_rolled_back_model_is_stopped_though_no_daemon_follows_the_one_that_died` and `but_the_fallback_that_the_next_daemon_has_loaded_is_not`.

**Cost.** One idle process during a revert.
