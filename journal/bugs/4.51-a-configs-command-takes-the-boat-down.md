# 4.51: a config whose command takes the boat down is never left

**Found by** an independent check of upgrades and keys.

**Seen.** The launcher set the config aside after six crashes, and the daemon went on running its `health`.

**Cause.** The fix of 1.41 restored every recorded command.

**Fix.** Only those that load and stop the detector are ever taken from the record.

**Tests.** `a_config_that_is_set_aside_runs_no_health_and_no_command_once_it_is_rolled_back`.

**Cost.** A look back runs the older `health`.

**What is left.** If it is `activate` that takes the boat down, it goes on doing so until the config is rolled back. The older `activate` may control nothing, and would then confirm reverts that never happen.
