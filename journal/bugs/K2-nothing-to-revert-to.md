# K2: no revert in 30 s when no model can be loaded in that time

**Seen.** The detector is stopped within the 30 s, and has no model until one can be loaded.

**Why it cannot be fixed.** A revert ends when the detector runs a model that has been verified.

- **No sound model is left.** Its bytes must come by air. There may be no station in range, and 30 s at 2 Mbps carry under 8 MB.
- **The disk cannot read one in 30 s.** Corruption can come at any time, and nothing can be known of a byte that has not been read since. So to load sooner is to load what may be corrupt.
- **The detector will load none.** Driftnet has only its commands. So it is with one that loads only `current`, on a disk that will not move that.

If the last-known-good fails to load in a revert, the boat falls further, and tries it again afterwards. A second try first could use up the 30 s (`one_failed_activate_in_a_revert_costs_no_further_step_back`, expected to fail).

**Tests.** Expected to fail: `it_reverts_in_time_with_no_sound_model_left`, `a_boat_reverts_in_time_on_a_disk_that_cannot_read_a_model_in_that_time`, `a_boat_reverts_in_time_on_a_read_only_disk_with_a_detector_that_loads_only_current` and `a_boat_reverts_in_time_with_a_detector_that_loads_nothing`.
What holds: `a_rolled_back_model_is_off_in_time_though_no_sound_one_is_left` and `a_rolled_back_model_is_off_in_time_though_no_other_can_be_loaded`.

**Two more cases** stood in `docs/promises.md` and were not among the known issues. A detector that obeys neither `activate` nor `stop` keeps its model.
One that restarts with no guard loads `current`, which a read-only disk will not move, and has it until the next `stop` or `activate_folder`. Both are expected to fail in `what_a_boat_still_gets_wrong`.
