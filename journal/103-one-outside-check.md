# 103. One outside check

## The problem

Two independent checkers had grown up side by side. `verify/recorder` had real disks, power cuts and every client's answers. `verify/outside-check` had a
hostile radio, a tap, captured boats and aimed kills. Each had its own fleet, relay, detector, record and README, and ten promises were checked by both in different words.
A new verdict, a new status and a new way of sending rollbacks would each have had to be taught twice. Their faults also never met: no tap watched a boat that lost its power.

## The options

| Option | What it would have cost |
|---|---|
| Keep both sets of checks, and translate one record into the other's form | The least work, and the same two vocabularies. Rejected without building it. |
| Build on the old outside check | Its checks read one disk's past as a list of lines, and assume that a disk never fails. Every one of them would have needed the recorder's exceptions. |
| **Build on the recorder, and port the rest** | Its exceptions each name a fault in the record. So a merged check is as strict as the old outside check's wherever that fault is absent. Chosen. |

The cost is that every run now needs root. In return every run has its own network namespace, the tap, the noisy relay and the hashes of `current/`.
Both old programs are in the history, at 67f477dd.

Three things were changed on the way, and none is a limit or a timing.

- **Detectors start with no model,** because the manual now requires that. The recorder's detector loaded `current` at boot, and `--work eager` keeps it.
- **The disk images lie in memory.** A power cut is an ioctl on the image's own file system, so it loses the same writes. A busy host disk no longer slows a sync.
- **The record says how long each daemon waited for a core.** Earlier failures on a busy machine could only be guessed at.

## Where each check went

All 38 checks of the recorder keep their names, but for two. `only_published_bytes_are_loaded` is now `only_published_bytes_reach_the_detector`. The check of `stop` and of turns
is now `the_detector_is_stopped_only_as_a_last_resort` and `the_detectors_commands_take_turns`. Its 24 trials are in `trials/`, and `--doctor` is `test_promises.py`.
One trial changed with the design: a boat that is not upgraded no longer reads stages, so `older_boats_work_with_a_newer_shore` became `a_rollback_passes_through_boats_that_are_not_yet_upgraded`.

| The old outside check's | Now |
|---|---|
| `only_signed_bytes_reach_the_detector` | `only_published_bytes_reach_the_detector`, which gained `check`, and corruption while a daemon is down |
| `a_rolled_back_version_never_runs_again` | The same name. It gained `check`, `recover`, and no slack against the boat's own log |
| `a_boat_that_lost_both_places_asks_its_neighbours` | The excuse of that check: `could_have_been_told` |
| `a_revert_takes_30_seconds_at_most` | `a_rolled_back_model_is_off_in_30_seconds`, `current_leaves_a_rolled_back_version_in_30_seconds` |
| `a_stopped_boat_has_a_model_within_the_30_seconds` | The same name. It now covers a stop for any cause |
| `there_is_always_a_whole_model` | The same name, and `every_boot_finds_a_model` for `recover` |
| `the_detector_is_stopped_only_as_a_last_resort` | The same name, with [a new rule](104-what-the-user-is-owed.md) |
| `a_boat_never_goes_below_its_last_known_good` | The same name. The recorder's gained `recover`, and now asks that the boat has heard the rollback |
| `only_a_stage_and_a_check_let_a_version_in` | The same name. The recorder's gained `check`, `current` and the boat's own log |
| `a_hold_keeps_a_boat_from_moving_forward` | `a_hold_holds`, which gained old disks |
| `commands_answer_truly` | `refusals_are_real`, `cohorts_are_exact_and_nested` |
| `a_sound_command_is_carried_out_in_time` | `a_sound_command_is_carried_out`, `commands_answer_in_time_and_in_form` |
| `shore_recalls_the_sick_and_only_the_sick` | The same name, and `under_faults_the_sick_is_recalled_and_the_good_completes` |
| `a_good_and_a_sick_rollout_were_both_tried` | The last case of that check |
| `shore_never_contradicts_itself` | `shore_never_contradicts_its_own_log`, `cohorts_are_exact_and_nested` |
| `silence_is_not_health` | `healthy_means_that_the_boats_ran_a_soak`, which gained the boats that a stage adds. A boat on hold is now left out, as the design rules |
| `shore_forgets_no_order_and_no_verdict` | `the_audit_log_keeps_all_that_shore_logged`, `every_confirmed_order_is_in_the_audit_log` |
| `nothing_crashes_or_lingers` | `no_daemon_crashes`, `the_detectors_commands_take_turns`, `commands_answer_in_time_and_in_form` |
| `the_fleet_catches_up_and_loses_nothing` | `the_fleet_catches_up`, with `level.py` |
| `nothing_forged_is_believed_or_relayed`, `a_restart_forgets_no_rollback`, `an_island_reverts_within_30_seconds_of_contact`, `the_detector_has_the_last_word`, `a_refused_version_is_tried_again_only_if_the_detector_was_down`, `corruption_during_a_check_is_not_blamed_on_the_version`, `a_download_resumes`, `a_boat_keeps_few_models`, `memory_stays_bounded`, `the_cap_on_the_air_holds`, and the four checks of frames | The same names |

## Where each fault and workload went

| Old | Now |
|---|---|
| The recorder's 17 faults of one station | `faults.py`, under the same names and with the same weights |
| Its detector faults, partitions, blackouts and webhook outages | `troubles.py` |
| Its default run, `--starts` and `--deltas 2` | `--work disks`, `starts` and `far-behind` |
| Its load at boot | `--work eager` |
| The outside check's `crash`, with corruption and `recover` while down | `tamper` |
| Its `pause` and `partition` | `pause`, now up to 25 s for 12, and `shifting_partitions` |
| Its old and blank disks, in either place or both | `put_back` |
| Its aimed kills, at shore's decisions too, and `wreck` | `aims.py` |
| Its detector that refuses, hangs, or has its model corrupted in `check` | `prepare_detectors` and `detector.sh` |
| Its noise, tap, stranger and thieves | `relay.py`, `tap.py`, `fleet.py` and `thieves.py`. The noise and the tap are in every run |
| Its `Operator`, `Locksmith` and `Rollouts` | `releases.py`, and the officer's `survey` and `pause_often` |
| Its eight kinds of work | The same names under `--work` |

New are the fault `weather`, the works `weather` and `step-back`, named metrics in the detector, five checks and eight trials, for promises 127 to 134.

## What I got wrong, and what was changed after a run had failed

A second reader compared the merge with both old checkers. Two excuses had become wider than in either, and nine small stories had been left out. All are mended.

| What was wrong | How it showed | Now |
|---|---|---|
| A command that outlives its daemon was looked for by waiting until the daemon's output closed. Commands do not share that output, so the check saw nothing. | In run 9027 a model was corrupted 60 ms after a kill, and the dying `activate` read it. | The check waits for the command's own process. |
| The shim for slow disks and clocks acts only on a program that is named `driftnet`. | In 9013 one trial failed, and another passed without a slow disk. | The trial copies the program under that name. |
| A false all-clear was excused whenever shore might have lost an old stage. | Reading the excused cases of 9018 found a true fault. | The excuse holds only if status really lacks that stage. |

Four more changes each let a failed run pass, so they need a second reader.

| Check | Why it was wrong | The replacement |
|---|---|---|
| Shore's view of each boat must be right 130 s after the calm (9010) | That was promised of a free radio. The merge applied it where a false shore swallows reports, which neither old checker did. | There, an old view must show an age that predates the boat's change. |
| A rollout in the calm must end in 120 s (9022, 9025, 9027) | That limit was for 18 boats on a free radio. The old limit for 30 boats and a false shore was 240 s. | Each workload has its own old limit. |
| Only a boat with a failing detector may be called unhealthy (9022) | The manual counts crashes as faults. | Two kills or more since the stage also count. A recall of a good release for them still fails. |
| `no_wall_clock_decides_anything` rolled out to 100% with a soak of an hour (9029) | The last stage now has turns, and each lasts a soak. | The stage is signed by hand, and the rollout watches it. The assertions are the same. |

The end of a run also no longer looks for the stage of a rolled-back release, which was the old check's false alarm h.
