# A number that was withdrawn after the export makes a later `rotate` refuse

**Found by** an independent check of gateways, rotations and backups.

**How it showed.** Version 2 came after a rotation's export, so `publish` skipped its number. After 67 more releases,
`rotate` refused shore's complete export until `--withdraw-forgotten` was given.

**Cause.** The fix of 21.40 excuses only the numbers that a rotation has marked.

**No fix was attempted.** The export would have to say that it is shore's, or carry shore's list of releases.

**Test.** `a_number_that_a_rotation_voided_blocks_a_later_rotation`, in `verify/open-bugs`, is expected to fail.
