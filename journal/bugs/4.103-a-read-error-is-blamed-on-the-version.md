# 4.103: a passing read error is blamed on the version

**Found by** an independent check of boats and upgrades.

**Seen.** The disk failed reads for ten seconds, during `check`. The boat refused the sound release for good.

**Cause.** A failed `check` is believed once the files have been verified again. That verification met the same errors, and was repeated until it passed. A failed `activate` had the same fault, in the verification of the old version that is its control.

**Fix.** A read error in either verification voids the failure. The `check` runs again, and the `activate` is treated as one during which the detector was down.

**Test.** `a_command_that_failed_while_the_disk_gave_read_errors_is_tried_again`.

**Cost.** A bad version takes one more try to refuse on such a disk. An error that strikes the command alone still counts against the version, since the boat sees only a command that fails on sound files.
