# 12.150: a track's file from an old copy of the fleet's folder loses a label

**Found by** an independent check of backups and upgrades.

**Seen.** Two copies of `fleet/` each changed one label, and the old copy then added a track. `import` of its `.track` file exited with 0,
and one of the two changes was lost. The same copy's `amendments` was refused.

**Cause.** The check of [12.40](12.40-an-old-copy-of-the-fleets-folder.md) was skipped for any file with a delta. A track's file has one, and
also carries all of the folder's declarations.

**Fix.** The exception is gone. A published release is told apart by its record, which the root key did not sign.

**Test.** `so_is_the_file_of_a_track_that_it_has_added`.

**Cost.** `import` reads a track's file once more.
