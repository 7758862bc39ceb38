# 2.13: an old or doubly damaged data folder makes a boat step back

This bug is open, and no fix has been built.

**Found by** the project's own list of limits.

**Seen.** A boat runs an older version, with no rollback, if its `data/` is put back to before its model, or if the model and its delta are both corrupt. It returns once it has fetched the version again.

**Cause.** The newer bytes are nowhere aboard, so the only other choice is no model at all.

**What would mend it.** A whole model in the second place. That takes 600 MB, written at each release, on a card for which the manual has asked only 100 kB. It would move the limit to the loss of one more copy.

**Expected to fail.** `a_boat_whose_data_folder_is_older_than_its_model_does_not_step_back` and `nor_does_one_whose_model_and_delta_are_both_corrupt`.

[19.12](19.12-a-forgotten-fallback-stays-damaged.md) and [2.45](2.45-no-reserve-on-btrfs.md) were once listed here too.
