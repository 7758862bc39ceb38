# K4: a boat whose data folder is put back steps back with no rollback

**Seen.** A boat runs version 2, and its data folder is put back to before that. It runs version 1 until it has fetched version 2 again.

**Why it cannot be fixed.** The models are in the data folder, and the second place holds only records. So the newer bytes are nowhere on the boat. It can run the older model or none, and
either breaks a promise: that it never steps back without a rollback, or that it starts with a model.

That is a proof for a detector that has restarted. One that has kept running still has the newer model, and the boat could leave it alone while it fetches that again. But the boat cannot verify that model,
or learn which it is: a note in the second place may be missing or stale, since no swap waits for it, and `health` names no version. It would be leaving on a model that may be rolled back, which is
[R1](R1-a-version-that-the-disk-never-knew.md), and worse than a step back. So it loads what it can verify. This part is a choice between promises 2 and 4, and no other was tried.

The same goes for a corrupt model whose delta is corrupt too, or cleared away: the sound bytes are nowhere on the boat.

**Tests.** Expected to fail: `a_boat_whose_data_folder_is_older_than_its_model_does_not_step_back` and the next. What holds: `a_boat_whose_data_folder_is_older_than_its_model_fetches_that_again`.
