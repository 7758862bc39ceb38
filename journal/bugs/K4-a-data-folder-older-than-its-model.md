# K4: a boat whose data folder is put back steps back with no rollback

**Seen.** A boat runs version 2, and its data folder is put back to before that. It runs version 1 until it has fetched version 2 again.

**Why it cannot be fixed.** The models are in the data folder, and the second place holds only records. So the newer bytes are nowhere on the boat. It can run the older model or none, and
either breaks a promise: that it never steps back without a rollback, or that it starts with a model.

**Tests.** Expected to fail: `a_boat_whose_data_folder_is_older_than_its_model_does_not_step_back`. What holds: `a_boat_whose_data_folder_is_older_than_its_model_fetches_that_again`.
