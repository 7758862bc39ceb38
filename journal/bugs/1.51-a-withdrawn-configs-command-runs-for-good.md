# 1.51: a withdrawn config's command runs for good

**Found by** an independent check of upgrades and keys.

**Seen.** A thief's config gave `activate` to a track that had none. The boat still ran it after `rotate --withdraw`.

**Cause.** The record of the detectors did not know which release had brought its commands.

**Fix.** It keeps that release's manifest, and drops the commands once that is withdrawn. The first fix did so only at a start. But an operator rolls a thief's config back first, and rotates afterwards, when nothing restarts the daemon. So one function now says which commands are in force, and the daemon asks it after every event. A change loads the model again.

**Tests.** `the_commands_of_a_withdrawn_config_are_not_inherited` and `a_withdrawal_ends_inherited_commands_with_no_restart`.

**Cost.** A few kilobytes. A thief whose command has run could also have changed the record itself.

**Why a plain rollback leaves them in use.** That happens only if the older config has no `activate`. They are then the boat's only way to revert the detector that they loaded, which promise 2 needs. See [260](../260-the-record-of-the-detectors.md).
