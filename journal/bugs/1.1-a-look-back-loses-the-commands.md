# 1.1: a look back left a rolled-back model running

**Seen.** By independent checks of upgrades and of the boat, on real daemons. A track had its commands from a config release. A rollback came during a look back: `status` said version 1 at once, and version 2 ran for 115 s more.

**Cause.** A look back leaves out the config slot, and an unset `activate` counted as a success. So did every other way to lose the slot.

**Fix.** The daemon takes the commands from [the record of the detectors](../260-the-record-of-the-detectors.md).

**Test.** `a_look_back_reverts_with_the_commands_that_came_by_radio`, `and_not_with_those_that_they_replaced`, and `a_config_that_has_lost_its_commands_confirms_no_revert_without_them`. The check's script then reverted in under a second.

**Cost.** See that entry. A look back that runs a packaged daemon of 0.2.0 has no such record, and needs its config slot.
