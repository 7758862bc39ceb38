# K2: no revert in 30 s when no model can be loaded in that time

**Seen.** The detector is stopped within the 30 s, and has no model until one can be loaded.

**Why it cannot be fixed.** A revert ends when the detector runs a model that has been verified.

- **No sound model is left.** Its bytes must come by air. There may be no station in range, and 30 s at 2 Mbps carry under 8 MB.
- **The disk cannot read one in 30 s.** Corruption can come at any time, and nothing can be known of a byte that has not been read since. So to load sooner is to load what may be corrupt.
- **The detector will load none.** Driftnet has only its commands. So it is with one that loads only `current`, on a disk that will not move that.

If the last-known-good fails to load in a revert, the boat falls further, and tries it again afterwards. A second try first uses up the 30 s, as the attempt below showed (`one_failed_activate_in_a_revert_costs_no_further_step_back`, expected to fail).

**Tests.** Expected to fail: `it_reverts_in_time_with_no_sound_model_left`, `a_boat_reverts_in_time_on_a_disk_that_cannot_read_a_model_in_that_time`, `a_boat_reverts_in_time_on_a_read_only_disk_with_a_detector_that_loads_only_current` and `a_boat_reverts_in_time_with_a_detector_that_loads_nothing`.
What holds: `a_rolled_back_model_is_off_in_time_though_no_sound_one_is_left` and `a_rolled_back_model_is_off_in_time_though_no_other_can_be_loaded`.

**Two more cases** stood in `docs/promises.md` and were not among the known issues. A detector that obeys neither `activate` nor `stop` keeps its model.
One that restarts with no guard loads `current`, which a read-only disk will not move, and has it until the next `stop` or `activate_folder`. Both are expected to fail in `what_a_boat_still_gets_wrong`.

**A second try first was built, and taken out.** It was 20 lines in the activator. After the first failure the last-known-good was verified and loaded once more, if that
verification would end within `Waits::grace`. When the grace ended the try was aborted, and the boat fell further. The expected failure then passed.
But the rolled-back model runs during the second try. On the bench, with version 3 rolled back and a version 2 that never loads, 3 was off after:

| `activate` of 2 | `activate` of 1 takes | As it is | With the second try |
|---|---|---|---|
| fails at once | no time | 1 s | 1 s |
| fails after 5 s | no time | 6 s | 11 s |
| fails at once, then hangs | no time | 1 s | 16 s |
| fails at once, then hangs | 12 s | 13 s, running 1 | 27 s, by `stop`, with no model |
| fails after 7 s | 15 s | 23 s, running 1 | 27 s, by `stop`, with no model |

The last two rows break promise 2, which is kept there now. The grace comes from the last fallback that loaded, so it is a guess at how long the older model will take. A shorter grace would
only narrow the band of detectors that lose their revert. A step too far back, which the boat undoes by itself, is the lesser harm.

Three other tests of `node` failed, since each expects the fall after one failure: `a_revert_falls_past_a_fallback_that_no_longer_loads`, `a_hold_does_not_keep_it_below_the_version_that_a_revert_fell_past`
and `even_one_that_once_loaded_and_has_now_been_given_up`. They show no harm by themselves. The whole `sim` suite passed.

**It was built again after 0.4.0, more narrowly, and taken out again.** Only a failure that came so quickly that another like it fitted into the spare time got a second
try. The expected failure passed, and the same three tests failed. But a try that fails at once says nothing of how long the next will take. A detector that then
hangs would be stopped at 26 s, where today it runs the older version after a second. No rule that looks only at the first failure can tell the two apart.
