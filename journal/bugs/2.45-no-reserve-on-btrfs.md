# 2.45: the reserve for rollbacks does not work on btrfs

**Found by** a review of the manual.

**Seen.** A full btrfs refused a write into the zeros that the log had set aside.

**Cause.** It puts every write in new space.

**Fix.** The store makes its logs with that turned off. On a full 200 MB image, a plain file took none of 50 synced writes, and such a file took all. To remove a ballast file worked too, but any other writer could take that room first.

**Tests.** `a_full_btrfs_disk_takes_a_rollback`.

**Cost.** Btrfs keeps no checksums of those files, which have their own. A log that was copied there, or made by 0.2.0, gains the setting when it is next rewritten: at each start in the second place.

**What is left.** ZFS has no such setting, and a snapshot suspends it. `a_full_disk_on_which_no_reserve_works` is still expected to fail.
