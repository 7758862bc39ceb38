# Are the known wrong answers gone?

A study of 0.1.0 listed its wrong answers, and left a failing case for most. Four things had to be true before we could call them mended: those cases pass, each fault has a test in CI,
the cases of still older bugs hold as before, and someone who wrote no fix has tried each kind of fault with other inputs. [Entry 105](105-other-inputs-of-each-kind.md) did a part of this before the
verdict, the transfer and shore were rewritten. An independent check repeated it on 343d066b. [The list of runs](checks.md) has what was played again on the final commit.

## The cases

All 34 cases of 0.1.0's wrong answers hold. Of the 164 older cases, 147 hold as written, among them the one regression that entry 105 had left open. We ran the other 17 on 0.1.0 too,
and adapted copies of them on 343d066b. None showed a regression, but one could not be adapted.

| Cases | On 0.1.0 | Why they do not hold as written | The adapted copy |
|---|---|---|---|
| `pull_breaks_the_cap` (two), `slow_radio_breaks_the_cap` | Fail alike | The setting is refused. | None is needed. |
| `excused_restart_runs_a_rolled_back_version` | Fails alike | A true limit: the boat is alone, and could write to neither place. | Holds if the second place is writable. |
| `reboot_during_activate…`, `restore_confirms_damaged_backup` | Fail alike | A station that starts alone may not move forward or publish. | Both hold beside a boat. |
| `rollback_confirmed_from_page_cache_only` | Fails alike | The second place takes the write that was meant to fail. | Holds with that place gone. |
| `recall_alert_ends_when_the_audit_log_moves_on` | Fails alike | It passes the limit of 1,000 releases. | Holds with 989. |
| `onnx_recipe…` (two), `root_detector_pycache…` | Hold | Their ONNX files are noise, which is now refused. | All hold with `--yes`. |
| `dashboard_offers_promote…`, `hung_orders_shut_out_rollback` | Hold | Boats now switch in turns, and the set-up waits only 60 s. | Both hold with a longer set-up. |
| `promote_dialog…`, `made_up_crowd…` | Hold | They read fields of the old verdict. | Both hold with the new fields. |
| `retired_root_still_licenses_boats` | Holds | It spells out the old report's bytes. | Holds with the new bytes. |
| `captured_boat_makes_itself_the_canary` | Holds | It spells out the old report, and steers the old way of choosing canaries. | Not adapted. `a_captured_boat_cannot_make_itself_the_canary` tests a simulated shore. |

## The test of each fault

Each test below runs in `.ci/run`. We matched them to the faults by their names, and read those whose names left a doubt. We did not undo each fix to see its test fail.
Entry 105 ran 49 of the daemon tests against 0.1.0, and all failed there.

| The fault | Its test |
|---|---|
| An old recall hides a new rollback, or a restart clears the list | `an_earlier_recall_hides_no_later_rollback`, `a_boat_is_unreverted_until_it_says_otherwise_even_across_a_restart_and_a_newer_release` |
| `retry` passes a held rollout | `a_boat_that_is_retried_must_soak` |
| `rollback` claims a revert | `it_claims_no_revert_of_boats_that_run_a_version_built_on_it`, `weights_that_only_a_rolled_back_version_had_need_yes_under_any_name` |
| `--exclude` is forgotten | `an_exclusion_outlasts_its_stage_and_the_last_stage_says_whom_it_takes_in` |
| Held boats raise an alert | `boats_on_hold_are_not_drawn_and_raise_no_alert` |
| Boats that never ran a release have soaked | `boats_that_cannot_load_a_version_have_not_soaked` |
| A recall's reason shows no fall | `a_recall_keeps_the_fall_that_decided_it_though_most_canaries_are_well` |
| Fractions and months | `shares_and_durations_that_are_easily_misread_order_nothing` |
| A boat with no `activate` "runs" a version | `with_no_activate_what_a_boat_runs_is_unconfirmed` |
| 0% after a rotation | `a_recall_says_whether_it_was_staged_and_after_a_rotation_how_far` |
| The forecast | `the_range_holds_for_releases_that_take_under_a_minute`. Two tests of the very last boat are still expected to fail. |
| High boat numbers, and `revoke` in a large fleet | `shore_lists_boats_of_any_number`, `a_fleet_of_any_size_can_be_amended` |
| The program's number, the config's template and the Triton recipe | `what_is_shipped_is_safe` |
| The dashboard's eight faults | The ten tests of `the_dashboard_can_be_worked_from`, in Chromium, and `json_gives_a_position_in_degrees` |
| A hook that cannot run | `a_hook_that_cannot_run_blames_no_version` |
| What `health` prints | `health_output_is_read_if_it_is_clear_and_quoted_if_it_is_not` |
| A copied folder | `a_copied_folder_is_repaired` |
| A start behind a relay stops the detector | `that_wait_leaves_a_slow_detector_the_time_that_it_needs` |
| A repeated rollback, and boats that an older program enrolled | `a_rollback_that_is_given_again_stops_no_detector`, `even_if_an_older_program_enrolled_it`, `a_boat_that_was_enrolled_after_a_rotation_keeps_what_vouches_for_its_licence` |
| Rollbacks after a rotation | `a_boat_that_is_not_heard_learns_every_rollback` |
| Every start waits 20 s | `a_start_among_witnesses_is_short`, `a_start_out_of_shores_range_is_short` |
| `bind` | `a_station_that_is_bound_to_its_address_still_hears_broadcasts` |
| A slow link | `and_so_is_one_that_is_far_slower`, `but_a_slow_provider_is_kept_while_there_is_no_other_and_the_log_says_so_once` |
| Old alarms are flooded | `an_alarm_about_a_version_that_is_rolled_back_goes_no_further` |
| Broken models, clutter, empty folders, size, names and pipes | `only_a_sound_model_is_shipped`, `broken_models_are_seen` |
| Repeated bytes, and ONNX's varints | `the_same_new_bytes_are_sent_once_under_any_names`, `tuned_numbers_cost_as_little_when_written_as_varints` |
| Positions from a spreadsheet | `a_spreadsheets_habits_change_nothing` |
| No route, redirects, certificates, markup and `test-notify` | `someone_is_woken`, `a_flood_pushes_out_no_recall_and_says_what_was_folded` |
| A first stage of 100% | `a_rollout_warns_if_it_has_no_canaries_or_leaves_boats_out` |
| systemd and the journal | `ready_reaches_an_abstract_socket_and_the_journal_gets_priorities` |
| A load error is cut before its cause | `a_failing_command_is_quoted_and_is_remembered_through_restarts` |
| The package's second place | `packaging/test/run` |
| The outside check's excuses, and its rule for `stop` | `ForgottenRollback`, `LastResort` and `NeedlessStops`, among its own tests |
| Four averages with no bound on the worst run | [Entry 96](96-bounds-on-the-worst-run.md) |
| The test of an import's memory | It now measures the daemon's own memory. |
| The lag among 1,000 daemons | **None.** It needs a whole machine. [Entry 109](109-what-the-redesign-costs-at-scale.md) has what was measured. |

## Other inputs

All of these ran on real daemons or commands.

| Kind | What was tried | What went wrong |
|---|---|---|
| Status | Three rollbacks out of order, with two boats off on different versions, a restart of shore and a newer release | Nothing. Shore can be half a minute behind, and gives each report's age. |
| Rollouts | Ten odd shares and times. An exclusion through a gate, a restart and a stage by hand. Holds from shore and from a crew. | One of two canaries was held, and the stage passed on the other. The manual had said that shore draws another, and was corrected. |
| The dashboard | A recall, a later rollback, a newer release, markup and a long note, and shore's death and return | Nothing |
| The forecast | Seven releases over five hops, under a cap | Nothing. The range in `status` held the true time in all 20 answers. That of `publish` is for 40 boats or more, and held for six releases. |
| A large fleet | `revoke`, `rotate root` and a release, with 20,000 boats enrolled and one running | Nothing |
| Hooks | Twelve that cannot run, and a `check` with Windows line endings in a rollout | `doctor` missed `~/gone` and `nice -n 5 ./gone`. The rollout waited, named the cause and recalled nothing. |
| `health` | 23 outputs | Each was read or quoted. `doctor` printed terminal codes as they came. |
| Copies | `tar -h`, and a copy with no modes | Nothing |
| `bind` | Eight settings, across two network namespaces | Each worked or failed `doctor`. For a loopback address and for port 0, `doctor` blames the interface. |
| Slow links | 2 of 100 Mbps, 200 kbps of 54 Mbps, and 100 kbps of 2 Mbps | Each delivered within 1.25 times its airtime, but only one logged `slower_than_rate`. The manual was corrected. |
| Models | 18 broken ones, 21 files of clutter, loops, pipes and 50 GB | `publish` signed weights that were all infinite, NaN in a big-endian `.npy`, and a `.part` file. It shipped `prod.env` and `.ENV`. |
| Positions | Eight ways of saving them | Nothing. UTF-16 and Windows-1252 are refused, with the cause. |
| Notifications | Seven configs of routes, seven webhooks, and markup in a label | **`command = ""` passed `doctor` and `test-notify`, so alerts would have gone nowhere.** It is now refused. `doctor` still passes a command that does not exist, which `test-notify` finds. |
| systemd and the package | An abstract socket, a true and a false `JOURNAL_STREAM`, and eight folders for the second place | Nothing |
