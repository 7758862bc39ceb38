# 2.52: a slow second place loses the crew's hold to an old data folder

**Found by** an independent check of the mesh and the boat.

**Seen.** An old `data/` had an ended hold, and the second place answered late. The boat switched in mid-hold.

**Cause.** One copy was taken as final while the other was unknown, and was then saved over it.

**Fix.** Whenever the second place has not answered, the daemon waits for it before it saves, and goes on by the later copy.

**Tests.** `or_one_that_is_later_than_an_old_data_folders`.

**Cost.** None.
