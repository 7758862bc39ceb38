# 1.6: a boat with no `activate` only moves `current`

**Seen.** By a review of the manual. The default config has no commands, so a detector that does not follow `current` keeps a rolled-back model.

**Cause.** Driftnet has no other way to reach a detector. Two things made that worse. A boat that had lost its commands looked like one that never had any. And the boat's `status` judged by the config file that the command had read, and not by what the daemon used, so it was wrong wherever commands came by radio.

**Fix.** A boat that has had commands keeps them, in [the record of the detectors](../260-the-record-of-the-detectors.md). On one that never had any, moving `current` still confirms, and the daemon says that it controls no detector, in `status` on the boat and at shore.

**Not taken.** Refusing to start without an explicit setting would strand every such boat at its next upgrade. Some tracks are plain files, and have no detector.

**Test.** `a_config_that_has_lost_its_commands_confirms_no_revert_without_them` and `with_no_activate_what_a_boat_runs_is_unconfirmed`.

**Cost.** A detector that was never given commands, and does not follow `current`, is still out of reach.
