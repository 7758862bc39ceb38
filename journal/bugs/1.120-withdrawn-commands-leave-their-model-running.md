# Withdrawn commands leave their model running

**Found by** an independent check of holds and inherited commands, on real daemons.

**How it showed.** A boat had only the commands that it had inherited from a config. One rotation withdrew that config and the model.
Neither `activate` nor `stop` ran, and shore gave an all-clear.

**Cause.** The fix of [1.51](1.51-a-withdrawn-configs-command-runs-for-good.md) dropped the commands at once, before the revert.

**A fix that fell short.** At first the daemon kept the withdrawn commands in memory, and used them for any revert. They were
gone after a restart. And once a newer model had come, only `current` had moved, so the node saw no reason to revert when the
model that the detector still had was rolled back.

**Fix.** The record of the detectors keeps withdrawn commands for as long as no others have taken their place, with the manifests
of what they left in the detector. If one of those versions is rolled back, the daemon tells the node that the detector may have it.
An ordinary revert follows, with its deadlines, and the commands stay in force until they have loaded a model. A start that
fails runs their `stop` too.

**Not taken.** To use them for every revert would run a thief's command at each later rollback. To refuse newer models would
freeze a boat whose detector watches `current`, and to which only the thief ever gave commands.

**Tests.** `withdrawn_commands_take_off_a_model_that_is_withdrawn_with_them_and_load_no_later_one`,
`withdrawn_commands_take_off_a_model_that_is_rolled_back_later`, `withdrawn_commands_take_it_off_after_a_restart_too`,
`and_after_newer_models_for_whose_rollback_they_do_not_run` and `and_if_the_config_was_in_force_and_the_boat_is_off_for_the_rollback`.

**Cost.** A few kilobytes. If the withdrawn `activate` fails, the boat stays stopped, and says so, until a config brings other commands.
Like any boat with no commands, this one reports the version in `current` as unconfirmed. So shore counts it as off the older
model even before it has heard the rollback.
