# Z7: archived audit entries are lost with the data folder alone

**Seen.** By an independent check, on real daemons. 1,020 orders followed a backup. The data folder was lost, and shore was restored with its second place. Nearly 500 of them were in neither the audit log nor its archive.

**Cause.** An entry leaves the second place once its volume is archived, in `data/audit/`. So it takes a backup that is 500 to 1,000 entries old.

**Fix.** The audit log's files are copied to the second place [as deltas are](N2-only-copy-of-a-release.md), and an entry leaves that place's records only once its file is there. `restore` takes the files back, and so does a
shore whose data folder was put back by hand. A file is copied only if it has the hash in its name.

**Test.** `a_backup_is_whole::and_that_place_still_has_the_orders_of_a_volume_that_was_archived`.

**Cost.** The files take their room twice. If the second place takes none, no more than 2,000 entries wait there for theirs.

**An independent check** read the fix for its edges, and found nothing. It ran only the tests that there were.
