# 510. Are the changed tests as strict?

A fault test may be replaced only by one as strict, and a reader who did not write the change must check that. This is that
check for the 79 commits from 70d2d7fd to c6cffa86. The reading is model-labelled. Nothing was built or run for it.

It covers the 112 changed and 2 removed files of tests, checkers, stories, scenarios and scripts, and the 7 changed modules of
unit tests. **Nine changes ease a test, and 20 groups of changes are required by a ruling.** The rest are as strict or stricter.
The drill and the examples have not changed, and no test has a new seed or is newly ignored or expected to fail.

## Eased

The first four matter most. [All nine are restored](#what-is-restored).

| Test | What was eased | What would restore it |
|---|---|---|
| `mixed-fleet`, in `verify/upgrade/check.py` | It is removed. [Entry 411](411-shores-meet-only-the-last-release.md) relies on frozen formats, but the manual still says that a boat on any release hears rollbacks. No script now runs 0.1.0, or has an old boat miss a rollback while it is off. | Put it back, with its step in CI. |
| `old-manual`, in the same file | It is removed, so nothing types an earlier manual into the new program. | Put it back, with the manual of 70d2d7fd. |
| `an_old_gateway_lets_a_revoked_shore_take_reports`, in `verify/open-bugs/test_keys.py` | It is removed and its bug is called fixed, but no test shows the fix. Gateways on 0.2.0 are still supported. | Put it back as a test that must pass. |
| `is_repeat`, in `verify/outside-check/events.py` | It excuses any stage of the same share after any amendment, from three checks. Only a rotation voids a stage, and a repeat has the same boats. | Require a rotation, and the same boats. |
| `two_fleets_with_the_same_keys_take_none_of_each_others_records` | The test that it replaces also imported the other fleet's rollback. | Import that rollback too. |
| `a_new_hold_passes_the_number_of_one_that_shore_has_lost` | Shore is now always marked as restored. Leads of 0, 1 and 500 are no longer tried on a shore that is not. | Also try those leads with no restore, where the boat has reported. |
| `crashes_after_a_rollback_lead_to_the_config_that_the_launcher_had_dropped` | It looks at the first config that the boat names, and no longer at the one after 40 s. | Assert again after 40 s. |
| `a_sisters_data_folder_does_not_bring_her_track` | It watches during two releases, and no longer for 100 s. Only a simulated boat is still watched so long. | Watch until 100 s after the first start. |
| `copy_the_data_folder`, in `a_boat_answers_for_its_detectors.rs` | It now waits for the service record to reach the second place. Three tests of a folder that names its boat passed without that. | Wait only in the tests of a folder with no name. |

## Required by a ruling

| Test | Change | Ruling |
|---|---|---|
| `nor_is_it_complete_by_that_end`, `a_boat_that_slept_and_a_boat_that_was_wiped_…`, `a_recall_that_comes_late_from_the_second_place_is_told`, `a_repeated_publish_brings_the_delta_that_shore_lacks` | Each calls `vouch` after shore starts with too few boats in range. | [The fleet is shore's witness](400-the-fleet-is-shores-witness.md). |
| `a_hold_ends_on_time_though_shore_restarts`, and two tests in `shore_looks_after_its_boats.rs` | A hold may last longer by shore's downtime, and by 10 s for a count that was not saved. One window goes from 720–750 s to 750–790 s, and the other narrows to that. | [A hold is a length of time](410-a-hold-is-a-length-of-time.md). |
| `a_shore_that_may_be_old_lists_a_hold_only_for_a_boat_that_is_behind_it` | It gives way to `after_a_rotation_a_hold_is_listed_only_once_it_is_entered_afresh`. | The same. |
| `even_if_the_two_numbers_are_the_same`, and the test before it | Both are merged into a test of a restored shore, which must now pass a lead of 2³⁰ too. | The same. |
| `a_clone_is_named_until_one_of_the_two_falls_silent` | It gives way to `a_clone_speaks_for_nobody.rs`. | [A clone stays until the operator ends it](421-a-clone-stays-until-the-operator-ends-it.md). |
| Four tests of a folder with no name, in `a_boat_answers_for_its_detectors.rs` | A sister's folder meets a second place with a record, and the boat's own meets none. | [The service record](422-the-service-record.md). |
| `with_no_sound_copy_a_boat_holds_itself_until_shore_can_repeat_the_order` | It also spoils the new copy of the hold. | The same. |
| `every_history_is_safe` | The bound on runs counts the slots in reserve too. | The same. |
| Three tests of voided stages, in `a_rotation_erases_nothing.rs` and `keys_change_at_sea.rs` | They expect the stage back, and no refusal. A new test keeps the alert. | [Shore signs a voided stage again](430-shore-signs-voided-stages-again.md). |
| `the_advice_to_stage_again_names_the_labels_and_the_exclusions` | It is removed with the advice. `each_has_the_same_boats_and_rules_and_is_signed_once` replaces it. | The same. |
| `a_stage_that_a_rotation_voided_counts_though_another_of_its_share_was_signed` | It pauses the version, so that the stage stays void. | The same. |
| `an_old_copy_splits_off_no_boat_that_has_missed_the_newer_amendment` | It now expects the split, and that `reunite` ends it. | [The root repairs a split afterwards](434-crossing-between-branches.md). |
| `a_repeated_rollout_at_an_old_leader_ends_a_pause`, `a_shore_that_reads_only_whole_plans_…`, `a_shore_that_never_wrote_…`, and two unit tests in `log/note.rs` | They needed a shore on 0.2.0. Tests that such a shore is refused replace them. | [Shores meet only the last release](411-shores-meet-only-the-last-release.md). |
| `a_late_fall_of_fewer_boats_only_alerts`, `after_the_last_soak_it_takes_the_lots_or_most_of_a_stage` | One case in each must now recall, where it had to not recall. | [The lots may convict at any time](442-a-late-sickness-of-some-boats.md). |
| The verdict's random stories | They draw differently, so each seed tells another story. The limits stand, though a comment still says that they were measured on these very stories. | Who sickens is drawn apart from when. |
| `even_if_a_narrower_stage_had_that_pin` | It must pass, and has a control. | [A later stage keeps a pin that it names](443-five-smaller-faults-of-the-verdict.md). |
| The unit tests of `health`'s output, and `what_health_prints_cannot_steer_the_terminal` | One output with two scores is now refused, and one complaint is reworded. The terminal's test uses another escape, since colours are now read. | A named score wins, and an unclear one is refused. |
| `tuned_weights_travel_as_differences` | Its random weights have no NaN. | `publish` asks about new NaN. |
| The unit test in `clutter.rs` | `prod.env` is asked about, and no longer just left out. | A file that is left out can be asked for. |
| `a_staged_boat_that_falls_silent_is_called_silent` | It expects "out of contact", and none unhealthy. | [What the page may say](470-what-the-page-may-say.md). |

## The new tests

The new tests were skimmed, and each asserts something. Three places are weak.

- `its_trial_has_the_time_that_the_new_cap_needs` stops shore only after it has seen the switch. A trial that passed first
  would pass the test too.
- `after_a_start_an_admins_request_waits_for_a_boat` gives the request only as long as ten calls of `status` take. A request
  that was merely slow would look like one that waits.
- `store_survives_a_fault_at_every_step` never saves a checkpoint or a service record, and would count any service record as kept.

## What is restored

| Test | Now |
|---|---|
| `mixed-fleet` | `at_sea.py` has its steps, from 0.3.0 and from 0.2.0: rollbacks around an upgraded canary, a rollback that old boats miss while they are off, and a new package on each boat. No script runs 0.1.0, so only the vectors and fixtures speak for that release. |
| `old-manual` | `verify/upgrade/old_manual` runs the drill of 70d2d7fd, as a step of CI. |
| The revoked shore and the old gateway | `a_gateway_takes_no_list_as_proof.rs` hands a gateway all that the true shore says but its testimony, in virtual time. Its control adds the testimony. |
| `is_repeat` | It needs the entry of a rotation between the two stages, and the same boats. `test_repeats.py` draws its lines. |
| The two fleets | Both run a version 2, and the one's rollback is imported at the other. |
| The hold's number | `even_if_shore_does_not_know_that_it_has_lost_anything` tries each lead with no restore. |
| The config after crashes | It is asserted at once, and again after 40 s. |
| The sister's track | The boat is watched during two releases, and then for 100 s of one run. |
| `copy_the_data_folder` | Only `copy_a_nameless_data_folder` waits. |

`store_survives_a_fault_at_every_step` now saves a checkpoint and a service record, replaces each, and demands the whole of
the one or the other. Two claims of entry 400 had no test, and now have: that a shore which is cut off refuses tokens once the
boats tell of a revocation, and that two copies of a lone shore do not restore each other for ever.

## What the new tests found

The second claim was false. With a hold on every boat and one boat away, two copies that did not hear each other's lists entered 20
and 21 restores in 40 minutes, with no end in sight. Each gave the hold again every six seconds, to pass the number in the other's
checkpoint. That entry is an order, so it brought a checkpoint that the other lacked. With every boat reporting, the test had
settled at two restores each, which hid the fault.

| Option | What goes wrong |
|---|---|
| Sign no checkpoint for a hold that is given again | The fleet would not know its number, so an old image could use that number twice. |
| **Give a hold again only once on a checkpoint's word** | If a second checkpoint outnumbers it too, a boat that was away takes the hold only after its first report. It is not shown as held before that. |

Each copy now enters at most two restores in that test, and none after the first ten minutes. Our first assertion, of at most
one each, was a wrong guess: the end of a hold is an order too.

## The last changes

A second reader, who wrote none of them, read the tests that changed after c6cffa86, and accepted each reason.

| Test | Finding |
|---|---|
| The demo's slow rollouts | Eased from one seed in 16 to 20 in 200, and stricter on the worst run. [Entry 402](402-three-tests-that-passed-by-luck.md) has the counts. |
| A lease's renewal | The old assertion demanded the fault. The new one bounds both sides. |
| The swarm's stories | Narrowly eased. On seed 800000021 shore is wiped, and two of its four boats are captured and never report. A shore that has lost its past now waits for most boats, where 0.3.0 went on after one. So in a story with such a fleet and such a fault, the operator gives `vouch` before the last release. |
| A late sickness of scattered boats | The case by the clock is now expected to fail, and [442](442-a-late-sickness-of-some-boats.md) says why. 0.3.0 had no such test, and its own test is as it was, with one more row. |
| The launcher's histories | As strict. They are now visited on every core, since the slot in reserve made them 1.75 million. |
