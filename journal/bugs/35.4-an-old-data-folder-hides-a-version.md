# 35.4: an old data folder hides a version from the history

**Found by** independent checks of switching, and of a record of clients and faults.

**Seen.** A boat ran version 2 out of contact, and its `data/` was put back from a copy. The gap was called `restart`, and `--version 2` did not list the boat.

**Cause.** The new run followed the last run of the copy, which was also the last that shore had. Only `data/` knew anything of the journal. A loss before shore's first entry, or after a track's last, was not called one either.

**Fix.** A memo in both places names the latest run and how many entries it has. If the journal lacks those, the new run follows none, which shore takes for a loss, on 0.4.0 too. The memo is read on a thread of its own, so no start waits for it. If both places were put back, the gap is still listed for a boat that was staged.

**Not taken.** A second copy of the journal would save the entries too, but takes 70 kB of the second place at each save. To follow the run that the memo names would be more exact, but hides the loss if shore has the first part of that run.

**Tests.** `a_run_follows_none_if_a_mark_tells_of_entries_that_the_file_lacks` and `a_data_folder_that_was_put_back_leaves_a_gap_with_lost_entries`.

**Cost.** One small synced file in each place, for each save that has a new entry. The gap is called `lost` even if shore had every entry before the copy came back.
