# 891: a second reading of the tests that 0.5.0 changed

A test that is wrong may be replaced only by one as strict, and someone who did not write the change must check that. This page
covers every existing test, checker, harness, planted bug and CI step that changed between 1b56a8c6 (0.4.0) and e28eb0d2. It leaves
out mechanical changes, and tests that only gained cases. The check was made by reading.

Each test whose demand was reversed had truly demanded a bug. Three changes are weaker than what they replace, and are in bold.

| Test | What changed | Verdict |
|---|---|---|
| CI's `old_commands` and `old_manual` | They meet 0.4.0 in place of 0.3.0. | **Weaker.** The program still accepts the commands and shores of 0.3.0, and no real program of that release now tries them. Both steps should also run with 0.3.0, as the upgrade at sea does. |
| The lab's checker of stages | It lets a boat step back after a start on disks that take no write. | The excuse is right, but it is **weaker** than it need be. The daemon's own test of its disks grants it, so a boat that took a sound disk for a read-only one would be excused. The lab should grant it only if its own disks refuse writes. |
| `nor_does_one_on_the_same_boats` | It was expected to fail. Its canaries now die as they load, beside neighbours that say so, and it passes. | The old story gave no sign that the canaries had the release, so it could not demand a recall from new boats. The new test is sound, but the pair is **weaker**: the old story is still that of a fleet on 0.4.0, and nothing now shows how it ends. It should stay, as an expected failure or with a demand for an alert. |
| `a_release_is_recalled_if_exactly_its_canaries_die` | The canaries die in `activate`, and no longer before they have the release. | The old test demanded the recall of a release that no boat had. The new one is as strict, with the same 32 seeds and the same deadline, and the old story now demands no recall. |
| `so_do_their_crashes_as_they_load_it` | The boats begin the load before they crash. | The old story was wrong, since a crash with no load under way belongs to the running version. The assertions are the same. |
| `a_holdback_is_named_when_the_rollout_is_complete_and_its_end_adds_no_other_boat` | The holdback's end is counted from when most boats have switched. | The old test demanded that it run from the signing, which was the bug. The new one is as strict, to the second, and no longer takes the length from shore. |
| `a_boat_with_no_model_running_does_not_ask` | Three tests replace it. | It was wrong, because its detector still ran version 2. The new tests are stricter, and two of them still demand that a boat not be asked. |
| `a_log_may_speak_of_other_scores` | Four outputs moved to a test of refusals. | Each gives differing scores to differing subjects, so each must be refused. The new test demands exactly that. |
| `every_way_to_save_a_list_gives_the_same_boats` | Labels are parted by a comma and not a space, and the headings `boat,name` became `hull,name`. | Both inputs demanded a guess. Inputs of both kinds must now be refused, so it is as strict. |
| `a_version_that_a_boat_only_reported_lists_the_gap_in_which_it_did` | It demands the gap and the unsure load after it. | The old answer was incomplete. The new test is as strict, since it allows exactly two spans. |
| The independent case of a history that is certain of a detector whose `health` had failed | Its set-up waits for a second `running` span, and not for a `reload`. | The old set-up was wrong, since nothing was loaded and the history must not say so. The question and the demand are the same, and the second span shows that the doubt has reached shore. |
| `a_gated_stage_of_five_is_not_healthy_with_a_dead_canary`, `nor_packed_and_then_in_base64` and `a_tensorrt_engine_is_seen_to_be_cut_short` | They are no longer expected to fail. | They are stricter, and their stories are the same. |
| `a_gate_works_only_while_it_is_there_and_its_proof_is_good` | The test takes the part of the gate's new thread. | It is as strict, with the same steps and assertions. |
| `Harbour::start_all` | It waits for a settled fleet. | No assertion or limit changed. Tests no longer meet the roll call by chance, and those that are about it still meet it. |
| The lab's checkers of safe moments, rollbacks and the history | A restart or a failed load no longer excuses a switch, and an `unsure` span must name the true version. There are two new breaches. | They are stricter. |
| The lab's stories of verdicts | Boats say what they have in hand, and a tenth of that is lost. There are new hindrances. | The old stories keep their harms and limits. A stage counts as reaching all boats when it is for 100%, which is the same for those stories. |
| The outside check's excuse for a forgotten rollback | A restart of the daemon with no power cut is no longer excused. | It is stricter. |
| The planted bug `let-an-aborted-command-run-on` | It follows a renamed call. | It plants the same fault. Every planted bug still matches its source in exactly one place. |
| CI's phases | Builds, real daemons and simulations run in turn, and `CI=true` is set. | Every step still runs, with no retry and no longer limit. A test that lacks root or Chromium now fails, which is stricter. |

## The later changes

A further reader found that the three have been mended as this page asks, and checked what had changed since.

| Test | What changed | Verdict |
|---|---|---|
| `a_version_that_it_loaded_and_had_not_yet_confirmed_is_stopped_too` | Its faults are counted from the load. | The old test was wrong, since it assumed a load within 8 s in spite of loss. The assertion is the same, and the rollback still falls before the load is confirmed. |
| The test of a preload that cannot be built | It demands the exit code 8, and not 1. | The old code was wrong, since 1 promises that nothing has changed. It is as strict. |
| `a_boat_that_loses_its_data_folder_returns_to_the_paused_version_that_it_ran` | This new test failed in its first run, and was given a shorter soak. | That was weaker, and the old times are back. The test had demanded that every boat end on a version that was paused before nine of them had their turn. It now follows a boat that had switched. |
| `a_stage_that_a_rotation_voided_counts…`, in `silence_is_no_all_clear.rs` | Shore is restarted in its set-up, since it relied on [40.10](bugs/40.10-a-paused-version-is-not-recalled-after-a-rotation.md). | It is as strict, by a replay on real daemons. It does not assert that the stage is void, and should. |
| The open bugs' tests of 40.30, 40.32 and 40.41 | They were deleted with their fixes, which have tests among the crates'. | The test of 40.32 would still fail, since its one boat makes shore recall the config. It passes with three. No test of real daemons now plays a stolen shore with a pause. |
| `in_time_for_a_models_rollback_from_a_program_that_freezes_in_the_middle_of_the_revert` | Only the boat under test freezes. | The old test was wrong, and failed by chance: it could freeze that boat's only relay for ten seconds, while the promise runs from when the boat hears. It is as strict. |
