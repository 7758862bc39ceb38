# A rolled-back config's broken `activate` stays for good

**Found by** an independent check of upgrades at sea. [The record of the detectors](../260-the-record-of-the-detectors.md) caused it, and no release had it.

**How it showed.** A config gave a track its first `activate`, which hung. The config was rolled back during that load. From then on the boat ran the hung command at every start, and confirmed no model.

**Cause.** Commands were recorded before they ran, and only their failure took them out again. An abort or a power cut did not.

**Fix.** New commands are recorded apart, as unproven, and only a load that succeeds makes them the detector's own. Nothing has to be undone, so no way of ending can forget to. Unproven commands still serve a start that cannot read its config, which must be able to stop what they loaded.

**Test.** `commands_that_were_cut_short_do_not_outlast_their_config`.
