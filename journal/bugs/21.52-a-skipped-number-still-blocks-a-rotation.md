# A number that was withdrawn after the export makes a later `rotate` refuse

**Found by** an independent check of gateways, rotations and backups.

**How it showed.** Version 2 came after a rotation's export, so `publish` skipped its number. After 67 more releases,
`rotate` refused shore's complete export until `--withdraw-forgotten` was given.

**Cause.** The fix of 21.40 excuses only the numbers that a rotation has marked.

**Fix.** `publish` knows such a number from its list of releases. It now copies that line to the list beside the release key,
and `rotate` reads the list in the fleet's folder.

**Test.** `nor_is_one_that_was_published_after_the_rotations_export`, in `daemons`. It fails without the fix.

**What is left.** The fix does not reach a fleet that publishes with a key kept elsewhere, since `rotate` talks to no station.
The records alone cannot tell: an export with a skipped number has the same gap as a boat's that has forgotten a live release.
The export would have to carry shore's list, which is a change of format.
`a_number_that_a_rotation_voided_blocks_a_later_rotation`, in `verify/open-bugs`, is expected to fail.
