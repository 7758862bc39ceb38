# Z5: a recall that comes back from the second place is never notified

**Seen.** By an independent check, on real daemons, in two ways. In both the link to the outside was down when the recall came, and up after shore's restart.

- The data folder refused writes. At the next start the second place answered late, after one new entry.
- The data folder was lost, and shore was restored, with its second place, from a backup made before the route had ever run.

**Cause.** A route keeps only the serial and the time of the last entry that it read, and both were past the recall. A route with no file takes all before its start for history.

**Open.** No fix has been tried. `someone_is_woken::a_recall_that_comes_late_from_the_second_place_is_told` shows the first, and is expected to fail.
