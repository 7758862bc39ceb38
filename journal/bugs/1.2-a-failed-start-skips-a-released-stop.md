# 1.2: a boat that could not open its data folder skipped a `stop` that came by radio

**Seen.** By an independent check of upgrades. With the charters unreadable, the default detector was stopped, and the second kept its rolled-back model.

**Cause.** The config release lies in the data folder, so the failed start saw only the boat's own file.

**Fix.** A failed start also runs each `stop` in [the record of the detectors](../260-the-record-of-the-detectors.md), which the second place has too.

**Test.** `a_boat_that_cannot_open_its_data_folder_runs_the_stop_that_came_by_radio`.

**Cost.** None. With no data folder it is the packaged program that starts, so this needs a new package. Until then, only a rollback that the boat had already heard is covered, by [the deputy](../261-a-deputy-keeps-the-deadline.md).
