# 40.1: `guard` passed a version that was rolled back while it read

**Found by** an independent check of what a boat runs, with a model of 600 MB on a disk that reads 80 MB/s.

**Seen.** A detector crashed, and restarted by way of `guard`. Shore rolled the version back 2.5 seconds later. Nearly nine seconds after the boat had
heard that, `guard` passed the version, and the detector loaded it.

**Cause.** `guard` asked the daemon and read the records first, and then read the model.

**Fix.** It asks and reads all else again after the model, and fails unless `current` still leads to that same version and nothing forbids it.

**Test.** `the_guard_passes_no_version_that_was_rolled_back_while_it_read`.

**Cost.** `guard` reads the records twice. A rollback that comes while the detector itself loads is still left to the revert.
