# A10: with no radio, or a typo in the config, a boat ran no model or kept a rolled-back one

**Seen.** With its interface absent, the daemon exited at every start: no model was loaded, and a crew could hand it no rollback. With a typo in
`[disk]`, a revert that a kill had cut short was never finished.

**Cause.** The whole config and the radio were both needed before the node began.

**Fix.** A boat starts with no socket, logs `no_radio`, and tries again with each frame that it would send. Each start leaves a copy of its config in the
second place. If the file cannot be used, the boat, `recover` and the commands that talk to it use that copy, and say so. Shore still refuses both faults,
since someone is there to read why.

**Tests.** `a_boat_needs_little_to_start`.

**Cost.** A wrong `interface` or a typo no longer ends a boat's start, so read the log or run `doctor` after an edit. A radio that appears is opened
within 5 s. A boat that has never started on a sound config has no copy.

**An independent check** emptied the config, deleted it, and misspelt each path in it. Two of those left the boat with no daemon: a slip in `identity`, and a lost config that had named its own second place.
The first now counts as a config that cannot be used, and for the second `second/` gets a copy too. The last two tests of `a_boat_needs_little_to_start` show them. Those mends have not been checked by anyone else.

**The rest.** A slip in `data` ended the start, and ran `stop`. Now a `data` with no charter spoils a config, if the last config's folder still has one. That looks the same as a new disk that is not yet mounted,
and the detector may read that one. So the daemon looks every second, and ends once the folder is there, to be started on it. The second place carries the rollbacks across.
The test is `so_does_one_in_the_name_of_its_data_folder_until_that_is_there`. To move a boat to an empty folder, the old one must now be taken away first.

**An independent check** of that named an empty mount point, restarted on the last folder, moved forward and rolled back there, and then let the card appear with the rolled-back version current. The rollback held, and `guard` refused the card.
The doctor and a hold did not: see [G4](G4-a-mount-point-becomes-the-data-folder.md). The test fails without the fix.
