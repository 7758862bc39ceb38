# Withdrawn commands leave their model running

**Found by** an independent check of holds and inherited commands, on real daemons.

**How it showed.** A boat had only the commands that it had inherited from a config. One rotation withdrew that config and the model.
Neither `activate` nor `stop` ran, and shore gave an all-clear.

**Cause.** The fix of [1.51](1.51-a-withdrawn-configs-command-runs-for-good.md) dropped the commands at once, before the revert.

**Fix.** A boat with no other commands still uses the withdrawn ones for a revert, and for nothing else.

**Tests.** `withdrawn_commands_take_off_a_model_that_is_withdrawn_with_them_and_load_no_later_one` and
`withdrawn_commands_take_off_a_model_that_is_rolled_back_later`.

**What is left.** They are gone once the daemon restarts, so a later rollback leaves the model running.
`withdrawn_commands_take_it_off_after_a_restart_too` is expected to fail.
