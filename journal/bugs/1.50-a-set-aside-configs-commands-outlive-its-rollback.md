# 1.50: a set-aside config's commands outlive its rollback

**Found by** an independent check of upgrades and keys.

**Seen.** A config was set aside and then rolled back. A later revert still used its `activate`.

**Cause.** The fix of 1.41 chooses the commands once, at the daemon's start.

**Fix.** The launcher starts the daemon again when it forgets a config that was set aside. Only the new launcher sets any aside.

**Tests.** `a_config_that_is_set_aside_runs_no_health_and_no_command_once_it_is_rolled_back`.

**Cost.** One restart of the daemon.
