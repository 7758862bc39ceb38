# Which old demands does the product meet again?

An independent audit of 0.2.0 listed 37 tests and checkers that had been eased. The fixes of the verdict dealt with 16. This entry has the other 21, and nine old reproductions whose set-up no longer runs.

The outside check's excuses were taken out in a copy, which then judged the twelve saved records of runs 9401 to 9412. No new run was made, so "no record needs it" does not show that the product never will.

| Test | Old demand | What we measured | Outcome |
|---|---|---|---|
| `the_range_holds_for_that_boat_too` | The forecast is right 19 times in 20. | 83%, on one shift. | **Open.** The expected failure passed however low the figure went. It now needs 70%, and a range that is shown and narrow. |
| `a_boat_that_is_not_heard_learns_every_rollback` | Any one hello protects the boat. | We read the test. | Already restored by `any_one_hello_proves_the_oldest_…`, which leaves out 900 neighbours under a cap. |
| `recalled_beside_restarts(5, 600)` | A recall in under 60 s. | 79 s. The old story's first reports already showed the fall, and today's boats must switch and sample first. | **Open,** as `five_that_are_low_beside_them_recall_within_a_minute`, with a ceiling of 90 s. |
| `no_relay_on_a_thin_fleet_…` | Without the duty cycle a relay sends over two copies, and 1.15 times as many. | 1.65 copies with it and without. In the waterways it is 1.7 against 3.2 to 3.4, on four shifts. | Restored in `the_duty_cycle_keeps_a_jammed_relay_…`. The old story no longer has the fault, so it cannot show the gain. |
| `a_schedule_fills_less_of_a_cap_…` | A schedule fills 92 to 96% of a cap at 2 Mbps, and 70 to 85% at 500 kbps. | Nothing, since the figures follow from two constants. | The old test was wrong. It pinned a margin that [broke the cap](198-one-margin-for-every-cap.md). |
| `every_history_is_safe` | Two releases of the config, and four kept slots. | It passes, in 732 s on a busy machine. | Restored. |
| `both_orders_wait_for_a_boat_that_is_away_…` | The hold ends by 750 s. | It does on four shifts, once the simulated shore has a wall clock. | Restored as `a_hold_ends_on_time_for_a_boat_that_is_away_…`, with the lab's new `shore_keeps_time`. The other test keeps the shore that loses its clock. |
| The package's first boot | 200 s. | Not run. | It stays at 500 s. That limit ends a hang, and rose when the boot gained a whole upgrade of the program. |
| The flood's memory | 16,000 kB in all. | 20,096 kB on a channel, of which 8,668 are mapped files and 11,428 are data. When the old test [last passed](179-are-the-changed-tests-as-strict.md), the data were 11,444 kB. | **Still eased.** The old test measured the test program's own pages too. Its equivalent is about 11,600 kB of data, which is met with only 1.5% to spare, so 12,000 stays. |
| An import's memory | 32 MB in all. | About 30 MB on a busy machine, of which 24 are mapped files. An idle one [gave 35 to 39](230-are-the-changed-tests-as-strict.md). | The old test was wrong in the same way. It left about 23 MB for data, and the present one leaves 20. |
| The demo | The first rollout is over in 55 s. | 57 to 103 s on 24 seeds, with a median of 65 s. | **Open,** as `short_soaks_make_a_short_rollout`, with ceilings of 80 s for the median and 200 s for the worst. |
| The swarm's storms | A storm may fall on the last release, and recalls nothing. | 21 mixed stories, with storms drawn by the old rule but other dice, had no complaint. Earlier, 9 of 300 had failed. | **Open.** That release is staged for every boat at once, where any fall recalls. `a_storm_in_the_soak_of_a_release_that_was_staged_for_every_boat_…` is the expected failure. |
| The swarm's seed 3000000039 | It settles in 1,800 s. | 2,644 s. | **Open.** It is excused only if it settles before its story ends. |
| Outside check: a late sickness | A recall in 330 s with no holdback. | Not played. | Already restored, as `…_is_recalled_with_no_holdback`. |
| Outside check: a healthy stage | No boat is missing from a stage of under nine. | No record breaks it in 40 cases. But a simulated stage of five passes with one dead canary, and no other is drawn. | Since [partly fixed](bugs/6.132-a-stage-of-five-passes-with-a-dead-canary.md). The checker keeps the figure of promise 268. |
| Outside check: an unhealthy boat | Kills excuse nothing. | Four cases in 9411, each after three kills or more. | The old test was wrong, since the manual counts crashes as faults. But two kills were too few. It now takes three. |
| Outside check: a rollout in the calm | 120 s, even beside a false shore. | 155 s and 140 s, and 9408 missed even 240 s. With no false shore, 9409 missed 120 s. | **Open,** with no expected failure. The checker's 240 s is its ceiling. |
| Outside check: shore's last view | It has each boat's true version, even beside a false shore. | 28 stale views, in four of the six such records. | **Open,** with no expected failure. `is_dated` stays. |
| Outside check: a doubting neighbour | The trial begins at once. | Not played. | The old test was wrong. A boat that has just started waits for a baseline, as the manual says, and the trial timed both waits as one. |
| Outside check: a stop after a pause in mid-revert | It is a breach with several shores or tracks. | No record needs the excuse, in 1,167 cases. | It stays for now. The checker's own sample, which an earlier program recorded, needs it and must be recorded again first. |
| Outside check: eight narrow excuses | Each was a breach. | 9403 needs the one for a launcher that ends with its killed daemon, ten times. No record needs the other seven, though none upgrades a gateway. | The gateway's was deleted and put back, since run 9335 shows the false alarm that it prevents. The one for a stop that names another version stays, with its own test. The launcher's stays, as do those for a new token, an unlogged rollback, a repeated rollback, a look during a repair and an ended hold, which correct the checker's own timing or knowledge. |
| `dashboard_offers_promote_but_no_rollback` | CI has a test. | | `a_rollout_keeps_its_button_when_an_unstaged_release_is_rolled_back` |
| `promote_dialog_still_says_healthy_of_a_sick_version` | The same. | | `a_question_is_taken_back_when_its_verdict_changes` |
| `hung_orders_shut_out_rollback` | The same. | | `however_many_orders_wait_for_shores_disk` |
| `onnx_recipe_reloads_a_rolled_back_model` | The same. | | `however_often_the_detector_restarts_on_a_current_that_cannot_move`, and the next row's test |
| `onnx_recipe_keeps_a_slow_model_running` | The same. | | `test_it_loads_only_what_it_is_told_and_stops_a_model_in_mid_picture` |
| `root_detector_pycache_unseats_the_model` | The same. | | `and_a_cache_that_it_leaves_in_a_model_unseats_nothing` |
| `made_up_crowd_holds_back_an_alarm` | The same. | | `a_made_up_crowd_holds_back_no_alarm` |
| `captured_boat_makes_itself_the_canary` | The same. | | `a_captured_boat_cannot_make_itself_the_canary` |
| `retired_root_still_licenses_boats` | The same. | | `a_retired_root_licenses_no_new_key_and_a_revoked_shore_loses_its_licence` |

No fix was attempted here for any of the open rows.
