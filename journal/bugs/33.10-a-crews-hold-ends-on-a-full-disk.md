# 33.10: a crew's hold that ended on a full disk returned after a reboot

**Found by** an independent check that followed up entry 740, on a real ext4 disk.

**Seen.** The hold ran out, and the boat loaded version 2. After a reboot it started on the factory model, and was held again for the whole length.

**Cause.** The hold's file is replaced by way of a new one, for which a full disk has no room.

**Fix.** The file now fills one sector, and is written over itself if the disk is full. That saves the time left as well as the end, and an end
by `hold 0s`. A note in the log would have mended only the case in which the boat has since switched.

**Test.** `the_end_of_a_hold_is_saved_on_a_full_disk`.

**Cost.** None. A disk that refuses even that write, such as a full ZFS, still renews the hold at a reboot.
