# 28.11: a rotation that is imported on a boat withdraws a release with no warning

**Found by** an independent check of suspected faults on real daemons.

**Seen.** A release came after the export. The rotation was imported on a boat that had not heard of it, as `rotate` allowed, and the fleet
went back a version.

**Cause.** `import` asked only about the releases that the station knew.

**Fix.** `import` warns at any station that cannot show that it is current, in a dry run too, and `rotate` says to import at shore.

**What is left.** The release is still withdrawn. [812](../812-what-a-restore-still-cannot-know.md) says why shore cannot keep it as it
keeps a stage.

**Tests.** `a_station_that_may_be_behind_says_so_at_a_backup_and_at_a_rotation`.

**Cost.** None.
