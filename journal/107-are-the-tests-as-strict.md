# 107. Are the tests as strict as they were?

## The problem

A fault test may be replaced only by one as strict, and someone who did not write the change must check that. The new verdict alone replaced
several thousand lines of tests. This entry is that check, of everything since 67f477dd.

## The method

A script listed each Rust test that was removed or whose body changed: 238 of 1,586. The authors' own lists missed most of the loosened limits,
because a test kept its name while a number in it moved. The tests' shared code, the lab's checker, the scenarios and the outside check were read as diffs.
Where a test expected less and no ruling covered it, its old story was played again on today's code. The old judge's tests set a boat's
"fallen" flag by hand, so those stories had to be retold on real logbooks. The retelling allows time for real samples and soaks, and nothing else.

| Class | Meaning | Rust tests |
|---|---|--:|
| a | As strict, or stricter | 140 |
| b | It tested something that is gone, and the behaviour is tested elsewhere | 36 |
| c | A ruling of the design changed its answer | 33 |
| d, restored | It was loosened without need. The old limit is back, and holds. | 14 |
| d, mended | It was loosened, the old story failed, and the judge was then fixed | 5 |
| d, open | It was loosened, and the old story still fails | 10 |

## What is still open

| Story | 0.1.0 | Now |
|---|---|---|
| An island of 18 boats in 200 sickens in a late soak | Recalled | An alert |
| On real daemons, a version takes `health` away from a pinned canary of four boats | Recalled | Held, with the cause. The old test had seen no recall when I ended it after five minutes |
| The same on 200 simulated boats | Recalled in four minutes | In five |
| Quick power cuts come before a stage for all, whose release then restarts its boats | Recalled in ten minutes | An alert |
| Two canaries of three are sick, and the third flatters | Recalled at four boats | At six |
| Two of nine canaries lie | Promoted after one soak | An extra draw first |
| Four staged boats and five others lie | Promoted after one soak | Later |
| The canaries go silent after the rollout (three tests) | An alert in 25 minutes | In 26 |

`what_the_last_judge_did_better` keeps five of these with their old limits, as expected failures. The island's is in `old_evidence_is_no_evidence`.
The second and the fourth have only their looser tests. The rows of the next table that name no Rust test are not in the counts, and five of them are open too.

## Each test

| Test at 67f477dd | Class | Where it is now |
|---|---|---|
| `shore_signs_only_what_it_should`: `silence_and_half_a_soak_never_promote` | d, mended | `a_few_boats_decide_nothing`. Six of nine soaked boats passed a stage. Now in `what_the_last_judge_did_better` |
| `shore_signs_only_what_it_should`: `after_a_restart_shore_waits_for_the_last_few_who_may_be_the_sick_ones` | d, mended | `a_few_boats_decide_nothing`, `the_last_few_…`, accepts an alert. The old story is in `what_the_last_judge_did_better` |
| `shore_signs_only_what_it_should`: `doubt_that_more_boats_do_not_settle_alerts_and_never_signs_the_next_stage` | d, mended | `a_few_boats_decide_nothing`, `three_liars_among_nine_…`, which accepted a promotion. Now also in `what_the_last_judge_did_better` |
| `shore_signs_only_what_it_should`: `a_third_canary_that_flatters_or_wavers_costs_one_more_boat` | d, open | `a_few_boats_decide_nothing`; the limit of four boats became 25% |
| `shore_signs_only_what_it_should`: `two_liars_among_nine_neither_veto_a_release_nor_hide_one` | d, open | `a_few_boats_decide_nothing`, split in two; one soak became 20 minutes |
| `shore_signs_only_what_it_should`: `liars_all_over_the_fleet_do_not_hold_a_stage_that_has_a_few_more_than_its_share` | d, open | `a_few_boats_decide_nothing`; one soak became 20 minutes |
| `shore_signs_only_what_it_should`: `two_liars_of_three_canaries_are_outvoted_by_fresh_ones` | d, mended | `a_few_boats_decide_nothing`. The old sizes of the stages are in `what_the_last_judge_did_better` |
| `shore_signs_only_what_it_should`: `one_silent_canary_of_three_costs_a_few_more_boats_and_never_the_next_stage`, `a_few_sick_canaries_are_settled_by_a_few_more_boats` | d, restored | `a_few_boats_decide_nothing`: 9% of the fleet, and six boats |
| `shore_signs_only_what_it_should`: `after_the_last_soak_it_takes_most_of_the_canaries_or_of_the_earlier_stages` | d, restored | `a_few_boats_decide_nothing`: five canaries of nine recall again. That 16 of 50 now do is ruling R1 |
| `shore_signs_only_what_it_should`: `a_soak_that_never_ends_and_a_storm_that_never_passes_alert` | c | `a_few_boats_decide_nothing`. R3. The alert comes at 720 s, where the old test wanted none before 800 s |
| `shore_signs_only_what_it_should`: `silence_of_the_other_boats_only_delays_a_rollback`, `one_boat_outside_the_stage_cannot_pass_a_sick_release_off_as_weather` | c | `a_few_boats_decide_nothing`. R2 |
| `shore_signs_only_what_it_should`: `a_storm_holds_a_rollout_and_after_the_last_soak_only_alerts` | c | `a_few_boats_decide_nothing`, `a_storm_holds_no_rollout_…`. R3 |
| `shore_signs_only_what_it_should`: `scores_with_nothing_to_compare_them_to_never_promote`, `canaries_that_have_lost_their_baselines_never_promote` | a | `a_few_boats_decide_nothing`, `canaries_that_have_lost_their_baselines_…` |
| `shore_signs_only_what_it_should`: the other 15 | a | `a_few_boats_decide_nothing`, or the same file |
| `doubt_is_not_forgotten`: `canaries_that_die_after_the_rollout_alert_however_many_die_with_them`, `dead_canaries_are_missed_after_a_restart_of_shore_too`, `the_alert_for_dead_canaries_has_no_gap_after_a_restart_of_shore` | d, open | The same names; 25 minutes became 30 |
| `doubt_is_not_forgotten`: `nor_is_one_recalled_for_while_the_canaries_scores_are_older_than_it`, `two_versions_that_sicken_together_are_both_recalled_within_two_minutes` | d, restored | The same names: the alert, and two minutes |
| `doubt_is_not_forgotten`: `a_lucky_spell_recalls_no_better_release_and_hides_no_worse_one` | d, restored | `the_verdict_is_right`: at the first stage |
| `doubt_is_not_forgotten`: `a_shore_that_hears_nobody_blames_no_version`, `a_storm_and_then_an_outage_raise_no_alert_though_the_staged_boats_were_heard_for_longer` | c | `…_blame(s)_no_version`. R4: a silent island now alerts |
| `doubt_is_not_forgotten`: `a_storm_that_returns_over_boats_that_differ_recalls_nothing`, `a_lucky_spell_holds_up_no_good_release`, `a_storm_at_signing_lets_no_sick_release_reach_boats_that_differ`, `a_sick_island_of_four_among_thirty_is_recalled_for_or_alerts`, `a_storm_that_deepens_and_then_clears_lets_no_sick_release_through`, `a_long_lucky_spell_holds_up_no_good_release`, `a_storm_and_power_cuts_together_recall_at_most_three_releases_in_a_thousand` | a | `the_verdict_is_right`, on a new model of the sea and so a new seed |
| `doubt_is_not_forgotten`: the other 10 | a | The same file, on real logbooks |
| `old_evidence_is_no_evidence`: `an_island_that_falls_in_a_late_soak_is_recalled_for_or_alerts_if_it_is_too_few` | d, open | The case of 18 boats is a new `should_panic` |
| `old_evidence_is_no_evidence`: `a_rollout_that_is_resumed_does_not_go_on_on_the_word_of_canaries_that_have_since_died`, `a_wider_stage_does_not_wipe_out_a_pending_recall` | d, restored | The same file: five fallen canaries and not seven, and a promotion within two minutes |
| `old_evidence_is_no_evidence`: `accusers_that_do_not_say_so_again_put_off_a_recall_by_four_minutes` | c | `canaries_that_fall_and_are_then_lost_…`. R2: if only their reports are lost, nothing is recalled |
| `old_evidence_is_no_evidence`: the other 5 | a | The same file, on real logbooks |
| `a_version_that_keeps_health_from_starting`: `is_recalled_once_it_has_done_so_on_a_few_more_boats` | d, open | `is_recalled_short_of_the_next_stage`: five minutes, and not four |
| `a_version_that_keeps_health_from_starting`: `canaries_that_run_short_by_themselves_recall_nothing` | d, restored | The same name: it must alert |
| `a_version_that_keeps_health_from_starting`: the other 3 | a | The same file |
| `rollouts_run_themselves`: `unless_that_happens_again_on_a_boat_that_is_staged_to_find_out` | d, open | `a_version_that_takes_the_health_command_away_…` |
| `a_start_notice_is_only_a_restart`: 6 | b | Start notices are gone. `a_boat_reports_what_it_measured::crashes_raise_an_alarm_…`, and the unchanged restart stories of `silence_and_restarts_hide_no_sickness` |
| `weather_before_a_rollout`: `a_long_storm_that_is_over_excuses_no_fall_that_shore_hears_of_late` | d, restored | Turns had given it boats to compare with. `…_after_a_stage_by_hand` has none, as before |
| `weather_before_a_rollout`: `in_steady_weather_boats_that_are_away_hold_nothing_up`, `but_they_do_once_three_of_those_are_heard_to_be_well`, `their_silence_delays_its_recall_by_four_minutes_at_most`, `and_those_that_fell_after_it_wait_four_minutes_for_them` | c | The same file: shore holds and alerts until a third of the other boats are heard. R2 |
| `weather_before_a_rollout`: `nor_in_the_moment_before_that`, `nor_after_one_minute_of_scores_as_good_as_the_others`, `nor_after_four_minutes_of_them`, `as_a_long_storm_clears_shore_asks_the_other_boats_and_goes_by_their_answers` | b | They held a stage by the old storm rule. `a_sick_release_is_recalled_within_a_soak_…`, `a_good_release_is_promoted_as_…` |
| `weather_before_a_rollout`: the other 17 | a | The same file. Two expected failures now pass |
| `what_shore_cannot_know`: `a_sick_release_that_goes_straight_to_every_boat_is_noticed_in_a_storm` | c | `weather_before_a_rollout::…_is_noticed`, which needs a holdback. R3. With none, the release is called healthy |
| `what_shore_cannot_know`: `a_small_island_that_falls_in_a_late_soak_is_recalled_for` | a | An expected failure. `an_island_that_falls_in_a_late_soak_…` demands its alert |
| `what_shore_cannot_know`: the other 2 | a | `weather_before_a_rollout::…_is_noticed` |
| `what_shore_cannot_tell_apart`: `a_release_that_sickens_those_boats_is_recalled` | d, restored | Split in three, and `…_a_minute_after_its_turn_…` is the rollout again. The case with no other boat heard is R2 |
| `what_shore_cannot_tell_apart`: `two_liars_or_an_outage_recall_nothing` | c | `two_liars_recall_nothing`, `reports_that_are_dropped_…`. R5 |
| `what_shore_cannot_tell_apart`: `three_cold_detectors_recall_nothing_though_four_canaries_keep_restarting` | a | Split in three. Its 60 s became 90 s, which now include the samples that show the fall |
| `what_shore_cannot_tell_apart`: the other 4 | a | The same file. Two expected failures are renamed, and two pass |
| `health_decides_a_rollout`: `dead_canaries_hold_the_rollout_until_they_return` | c | `an_outage_holds_…`, `a_release_is_recalled_if_exactly_its_canaries_die`. R5 |
| `health_decides_a_rollout`: `the_table_of_verdicts_tells_good_from_bad` | d, mended | `the_verdict_is_right`. The first stage is asserted again. A sick release with a third cut off reached all, which is mended. A cut-off canary among three boats is R6 |
| `health_decides_a_rollout`: `the_table_has_the_stories_of_old_evidence` | d, restored | `the_verdict_is_right`: at the first stage |
| `one_boat_cannot_recall_a_release`: `whatever_it_says_and_whoever_else_is_heard`, `nor_hold_one_up_by_wavering` | d, restored | `shore_judges::one_boat_…`: fleets from 2 to 100, a liar outside the stage, stages by hand, and a stage of three |
| `one_boat_cannot_recall_a_release`: `nor_save_a_sick_one_as_the_only_boat_outside_the_stage` | c | `shore_judges::one_boat_cannot_pass_…` alerts, and does not recall. R2 |
| `silence_and_restarts_hide_no_sickness`: `quick_power_cuts_just_before_a_release_do_not_excuse_the_restarts_that_it_causes` | d, open | The same name. At 100% it demands only an alert |
| `silence_and_restarts_hide_no_sickness`: `four_silent_boats_of_seven_put_off_a_recall_only_until_they_have_been_asked` | c | `…_until_they_are_away`. R1, R2 |
| `silence_and_restarts_hide_no_sickness`: `one_canary_that_slanders_or_is_dead_holds_up_no_fleet_however_small` | c | `…_holds_up_no_fleet_in_silence`. R6. Its own limit for the alert was then raised from 900 s to 1,500 s |
| `silence_and_restarts_hide_no_sickness`: `canaries_that_restart_too_often_to_score_do_not_outvote_the_boats_that_fall`, `a_good_release_is_not_recalled_because_boats_lose_power`, `a_release_whose_canaries_die_after_their_soak_goes_no_further_and_alerts`, `restarts_of_the_canaries_alone_cost_a_few_more_boats_and_recall_nothing` | c | Power cuts now strike one quay. On exactly the canaries they recall a good release. R5 |
| `silence_and_restarts_hide_no_sickness`: `the_audit_log_gives_the_score_that_the_sick_release_had` | c | The same name; 0.65 where it was 0.5. R7 |
| `silence_and_restarts_hide_no_sickness`: the other 9 | a | The same names. `stage` stands in for a rollout to 100%, whose turns would restart boats that do not run the release. Two expected failures pass |
| `a_boat_judges_its_own_scores`: 11 | b | `Cusum` is gone. The tests of the logbook in `crates/verdict`, `a_boat_reports_what_it_measured` and `the_verdict_is_right` |
| `what_a_boat_still_gets_wrong`: 1 | a | `a_baseline_that_was_measured_on_a_rolled_back_version_is_dropped_for_good` |
| `one_hello_proves_every_rollback`: `from_a_lone_station_a_pair_or_a_crowd`, `from_a_station_in_a_schedule`, `from_one_that_has_restarted_since`, `under_a_cap_too_but_only_every_third_from_a_crowd_that_strains_it`, `a_boat_that_already_runs_the_version_reverts` | c | `a_boat_that_is_not_heard_learns_every_rollback`. R8. An old rollback takes 5 to 120 hellos (800 in a schedule), where it took one |
| `one_hello_proves_every_rollback`: `it_ends_a_move_that_is_under_way`, `nor_does_it_go_back_between_a_rotation_and_the_new_keys_summary`, `the_rotation_keeps_the_stage_that_was_in_its_export_all_the_same`, `even_if_the_rotation_was_made_without_the_rollback`, `or_the_version_was_staged_before_an_earlier_rotation`, `or_the_rotation_comes_during_the_revert` | a | `a_boat_that_is_not_heard_learns_every_rollback`. Four expected failures pass |
| `one_hello_proves_every_rollback`: the other 10 | b | No summary is signed. `a_stored_summary_forbids_…`, `only_rollbacks_add_up_and_none_is_forgotten`, `no_fallback_is_one_that_is_rolled_back` |
| `a_rollback_by_hand_is_summed_up`: 1 | b | No summary is signed. `a_boat_that_is_not_heard_learns_every_rollback`, `comparing_costs_what_is_lacking_of_the_window` |
| `shore_sums_up_its_rollbacks`: 2 | b | No summary is signed. `a_boat_that_is_not_heard_learns_every_rollback`, `comparing_costs_what_is_lacking_of_the_window` |
| `records_stay_bounded`: 1 | b | No summary is signed. `a_boat_that_is_not_heard_learns_every_rollback`, `comparing_costs_what_is_lacking_of_the_window` |
| `rollbacks_outlive_the_data_folder`: 1 | b | `a_stored_summary_forbids_…`, on bytes that 0.1.0 signed |
| `no_fallback_is_one_that_a_summary_names`: 6 | a | `no_fallback_is_one_that_is_rolled_back` |
| `a_boat_that_has_just_started_asks_first`: `a_station_that_never_agrees_keeps_no_rolled_back_model_on_and_no_fallback_off` | c | The same name and limits, with the helper `reverts_in`. R9 |
| `shore_says_when_it_will_be_done`: 1 | c | `the_range_holds_for_releases_…`, on the same seeds. R10 |
| `publishing_tells_the_cost_first`: 1 | c | `…_only_with_yes`. R11 |
| `nothing_waits_for_what_is_gone`: 1 | c | The same name, with `--yes`. R11 |
| `shore_says_why_a_boat_is_stuck`: 1 | c | The same name. R12 |
| `stations_can_be_watched`: `a_recall_says_whether_it_was_staged_though_a_rotation_drops_the_stages` | c | `…_and_after_a_rotation_how_far`. R13 |
| `triggers` (1), `a_boat_needs_little_to_start` (1), `a_thief_cannot_block_recovery` (1), `a_withdrawal_counts_as_a_recall` (1), `an_order_ends_in_one_of_three_ways` (1), `someone_is_woken` (2), `stations_can_be_watched` (1), `the_dashboard_tells_the_truth` (2), `shore_alerts_and_audits` (3), `shore_stays_bounded` (1), `boats_recover_from_faults` (1), `a_boat_in_doubt_is_told_why` (2), `a_boat_steps_only_where_it_may` (3), `a_boat_that_has_just_started_asks_first` (1), `a_diagnosis_takes_little_air` (1), `a_failing_disk_or_detector_causes_no_loop` (1), `a_first_score_is_news` (1), `a_forbidden_model_is_replaced_or_stopped` (9), `a_liar_keeps_no_record_from_a_boat` (1), `a_rollback_waits_behind_no_record` (1), `corruption_never_reaches_the_detector` (1), `disk` (2), `statements` (1), `memory_is_bounded_under_a_flood` (1), `no_signed_record_stops_a_boat` (2), `stolen_keys_do_limited_harm` (3), `deltas_are_small_and_exact` (3), `delivery` (1), `forecast` (1), `tally` (1) | a | Only paths, types or names changed, an assertion was added, or an expected failure passes |
| The flood of memory, on the bench's new proofs | a | The seed, frames and limit are the same. The old test proved no name, and this one proves 1,000 |
| The swarm's kept story 311347 | d, open | It is excused its lateness. [0.1.0 is as often late on other seeds](bugs/E7-late-fleets.md), but no test bounds that rate |
| `scenarios/demo.toml` | d, open | Its second release comes at 85 s, and not at 55 s, because a short soak is slower. No other scenario changed |
| The old judge's count of wrong verdicts among six boats | d, open | A test of this release, `nor_do_fleets_of_six`, which became an expected failure |
| The alert for a dead canary in a tiny fleet | d, open | A limit of this release, which was raised from 900 s to 1,500 s |
| The forecast for a nearly deaf boat | a | `the_range_holds_for_that_boat_too` is a new expected failure, and the old tests of that boat are unchanged |
| The lab's checker of stages | c | A boat may step back if its stage says so. R14 |
| The rig's polluter, and the ONNX example | a | Only their waits changed |
| The outside check's own stories | d, restored | Nine were lost in the merge. They are in `test_stories.py`, and pass |
| Its excuses for a boat that had moved on, and for a refused `rollout` | d, restored | Both were wider than in either old checker, and are gone |
| Its rule for `stop`, and its trial of older boats | c | R15, and "keep no second protocol for old programs" |
| Its time for a rollout in the calm, and shore's view beside a false shore | a | Each workload keeps its own old limit |
| Its check that only an ailing boat is called unhealthy | d, open | Two kills now excuse that. The judge itself takes three faults for a fall |

## The rulings

| | The design says |
|---|---|
| R1 | "Recall when most staged boats, or more than chance explains, fell and stay down" |
| R2 | "…while the others freshly report that they did not." "Unheard is unknown." |
| R3 | "Weather does not know the lot, so every rule about storms goes." |
| R4 | "Silence is never an all-clear." |
| R5 | "Ask whether the boat that got worse is the one that was drawn." |
| R6 | In a tiny fleet, "promote when nearly all have soaked well, and otherwise hold and alert." |
| R7 | A recall's reason "shows the evidence that decided it". |
| R8 | "One way of sending them replaces the ten: hellos carry their digest and the newest" |
| R9 | It is a fault that a boat "runs `stop` before it loads a sound fallback". |
| R10 | "Show a range that is right 19 times in 20" |
| R11 | "Without `--yes`, it must refuse a model that it can see is broken" |
| R12 | Of a load error, "keep its end". |
| R13 | It is a fault that "after a rotation, a rolled-back release shows 0%". |
| R14 | "Stepping back is off unless the operator signs it into the stage" |
| R15 | The rule for `stop` "should state what the user is owed". |

Three rulings cost more than their words suggest.

- By R5, three restarts of exactly the three canaries of twelve boats recall a good release. An operator who reboots the canaries would do that.
- By R3, a sick release that goes to every boat in a storm, with no holdback, is called healthy. The old judge recalled it or alerted.
- By R8, a boat that is not heard can activate a version whose rollback is old, before that rollback's turn comes. One hello used to prevent that.

## The planted bugs

The run could not start: two lines had changed, and eleven tests had moved into the merged programs. With those mended, all 28 bugs were caught,
on the code of the hour in which the new verdict landed. Eight bugs are new, in the verdict, stepping back, the short start, stored summaries and shore's state. All eight were caught.

## Wrong guesses

I first listed a cut-off canary among three boats as a loss, and it is R6. I also retold one story with a fall of 0.05 in the last 33 s of a soak.
The release passed, but the old test had given shore a mean that was already low, so the two were not the same story. I dropped mine.
