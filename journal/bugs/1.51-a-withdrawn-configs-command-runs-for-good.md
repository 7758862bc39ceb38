# 1.51: a withdrawn config's command runs for good

**Found by** an independent check of upgrades and keys.

**Seen.** A thief's config gave `activate` to a track that had none. The boat still ran it after `rotate --withdraw`.

**Cause.** The record of the detectors did not know which release had brought its commands.

**Fix.** It keeps that release's manifest, and a start drops the commands if that is withdrawn.

**Tests.** `the_commands_of_a_withdrawn_config_are_not_inherited`.

**Cost.** A few kilobytes. A plain rollback still leaves the commands in use, as [260](../260-the-record-of-the-detectors.md) chose. A thief whose command has run could also have changed the record itself.
