# Z5: a recall that comes back from the second place is never notified

**Seen.** By an independent check, on real daemons, in two ways. In both the link to the outside was down when the recall came, and up after shore's restart.

- The data folder refused writes. At the next start the second place answered late, after one new entry.
- The data folder was lost, and shore was restored, with its second place, from a backup made before the route had ever run.

**Cause.** A route keeps only the serial and the time of the last entry that it read, and both were past the recall. A route with no file takes all before its start for history.

**Fix.** A route keeps the serial and time of every entry in the recent log that it has read. A new route that finds shore just restored tells all of that log.

**Tests.** `a_recall_that_comes_late_from_the_second_place_is_told`, and `but_a_new_route_tells_all_that_a_restore_has_just_brought_back`.

**Cost.** The route's file grows by up to 20 kB. After such a restore, old notifications come again, under their old ids.

**An independent check** went by the last serial again, and saw the first test fail, with its present wait.
