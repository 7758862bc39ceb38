# 4.45: a new track's first model runs with no stage

**Found by** a review against the promises.

**Seen.** `new-track` needed `--model`, which every boat ran at once and nobody could roll back.

**Cause.** Every track has a version 1 as its last fallback.

**Fix.** Without `--model`, version 1 is the blank model of one byte. The daemon runs `stop` where it would load that, takes no score, and `guard` refuses it. A declaration with no version 1 would have been cleaner, but 0.2.0 could not read it, and the node would need a case for no fallback everywhere.

**Tests.** `a_track_with_no_model_runs_its_first_only_under_a_stage_and_stops_it_at_a_rollback`.

**Cost.** `status` says that such a boat runs 1. The first model has no baseline to be compared with, so in a trial with six boats shore passed no stage by itself. The daemon and `guard` of 0.2.0 take the placeholder for a model.
