# Z7: archived audit entries are lost with the data folder alone

**Seen.** By an independent check, on real daemons. 1,020 orders followed a backup. The data folder was lost, and shore was restored with its second place. Nearly 500 of them were in neither the audit log nor its archive.

**Cause.** An entry leaves the second place once its volume is archived, in `data/audit/`. So it takes a backup that is 500 to 1,000 entries old.

**Open.** No fix has been tried. `a_backup_is_whole::and_that_place_still_has_the_orders_of_a_volume_that_was_archived` is expected to fail.
