//! A model is forbidden if it is rolled back or corrupt, and the detector may have whatever `current` leads to.

use crate::aboard::{Aboard, CORRUPT, obeys};
use driftnet_node::{Answer, BundlePart, Event, Hook, Stop};
use driftnet_release::{Part, TrackName, Version};
use driftnet_store::{CURRENT, Lane};

fn loads_only_current(hook: Hook, _: u32) -> Option<Answer> {
    Some(if hook == Hook::ActivateFolder { Answer::unset(hook) } else { Answer::Passed })
}

fn is_damaged(version: u32) -> impl Fn(&Aboard) -> bool {
    move |boat| boat.bench.events.contains(&Event::Damaged { version: Version(version) })
}

#[test]
fn however_often_the_detector_restarts_on_a_current_that_cannot_move() {
    for detector in [obeys, loads_only_current] {
        let mut boat = Aboard::on(2);
        boat.current_is_stuck = true;
        boat.roll_back(2);
        for pause in 1..25 {
            assert!(boat.pass_until(detector, |boat| boat.has != Some(2)) <= 27);
            boat.pass(pause, detector);
            boat.restart_detector();
            let status = boat.bench.node.status();
            assert!(
                status.running.is_none() && status.current.is_none() && status.stop != Some(Stop::Confirmed)
            );
        }
        boat.current_is_stuck = false;
        boat.pass(130, detector);
        assert!(boat.has == Some(1) && boat.says() == Some(1) && boat.refused.is_empty());
    }
}

#[test]
fn a_corrupt_one_is_stopped_if_current_cannot_move() {
    let mut boat = Aboard::on(2);
    boat.ruin(2);
    boat.current_is_stuck = true;
    boat.restart_detector();
    boat = boat.restart();
    assert!(boat.pass_until(loads_only_current, |boat| boat.has.is_none()) <= 27);
}

#[test]
fn with_no_sound_model_it_is_stopped_and_current_is_removed() {
    let mut boat = Aboard::on(2);
    [1, 2].into_iter().for_each(|version| boat.ruin(version));
    boat.restart_detector();
    boat.pass_until(obeys, is_damaged(2));
    assert!(boat.has == Some(CORRUPT) && boat.says().is_none());
    assert!(boat.pass_until(obeys, |boat| boat.has.is_none()) <= 27);
    boat.pass(2, obeys);
    assert!(!boat.bench.path(CURRENT).exists());
    boat.bench.hear_part(&boat.version(1), Part::Model);
    boat.pass_until(obeys, |boat| boat.says() == Some(1));
}

#[test]
fn recover_leaves_no_link_to_one() {
    for is_rolled_back in [false, true] {
        let mut boat = Aboard::on(2);
        boat.ruin(1);
        if is_rolled_back {
            boat.roll_back(2);
            boat.bench.work(&[Lane::Records]);
        } else {
            boat.ruin(2);
        }
        assert!(boat.bench.recover().is_err() && !boat.bench.path(CURRENT).exists());
    }
}

#[test]
fn one_that_is_repaired_during_a_check_is_loaded_again() {
    let (mut boat, checks_for_ever) =
        (Aboard::on(2), |hook, _| (hook != Hook::Check).then_some(Answer::Passed));
    boat.deliver(3);
    boat.pass_until(checks_for_ever, |boat| boat.is_calling(Hook::Check, 3));
    boat.corrupt(2);
    boat.restart_detector();
    boat.pass_until(checks_for_ever, is_damaged(2));
    assert!(boat.pass_until(checks_for_ever, |boat| boat.has == Some(2)) <= 27);
    boat.pass_until(obeys, |boat| boat.says() == Some(3));
}

#[test]
fn one_that_the_disk_can_repair_is_never_left_for_an_older() {
    for finder in ["the scrub", "a start", "recover"] {
        let mut boat = Aboard::on(3);
        boat.corrupt(3);
        if finder == "recover" {
            assert_eq!(boat.bench.recover().unwrap(), Version(3));
        }
        if finder != "the scrub" {
            boat = boat.restart();
        }
        boat.pass(100, obeys);
        assert!(boat.loads() == [3] && boat.says() == Some(3), "{finder}: {:?}", boat.calls);
    }
}

#[test]
fn a_stop_that_hangs_is_broken_off() {
    let mut boat = Aboard::on(2);
    boat.roll_back(2);
    boat.pass_until(|_, _| None, |boat| boat.is_calling(Hook::Stop, 2));
    assert_eq!(boat.bench.node.status().stop, None);
    boat.pass(4, |_, _| None);
    assert_eq!(boat.bench.node.status().stop, Some(Stop::Failed));
}

#[test]
fn a_check_does_not_keep_stop_from_being_tried_again() {
    let mut boat = Aboard::on(2);
    boat.versions[2] = crate::bench::publish(3, &boat.version(1));
    boat.roll_back(2);
    boat.deliver(3);
    let slow = |answer| move |hook, _| (hook != Hook::Check).then_some(answer);
    boat.pass(30, slow(Answer::Failed));
    assert!(boat.pass_until(slow(Answer::Passed), |boat| boat.has != Some(2)) <= 30);
}

#[test]
fn before_the_daemon_ends() {
    for (loads, has) in [(Some(Answer::Passed), Some(2)), (Some(Answer::Failed), None), (None, None)] {
        let mut boat = Aboard::on(3);
        boat.roll_back(3);
        boat.pass(1, |_, _| None);
        boat.bench.node.end(boat.bench.now);
        let detector = |hook: Hook, _| if hook.loads() { loads } else { Some(Answer::Passed) };
        assert!(boat.pass_until(detector, |boat| boat.bench.node.may_end()) <= 27);
        assert_eq!(boat.has, has);
        assert_eq!(boat.bench.recover().unwrap(), Version(2));
    }
}

#[test]
fn a_daemon_ends_even_if_stop_never_works() {
    let mut boat = Aboard::on(2);
    boat.roll_back(2);
    boat.bench.node.end(boat.bench.now);
    assert!((30..40).contains(&boat.pass_until(|_, _| None, |boat| boat.bench.node.may_end())));
}

#[test]
fn by_its_fallback_though_every_write_hangs() {
    for in_mid_upgrade in [None, Some(Hook::Check), Some(Hook::Activate)] {
        let mut boat = Aboard::on(3);
        if let Some(hook) = in_mid_upgrade {
            boat.deliver(4);
            let waits = |called, _| (called != hook).then_some(Answer::Passed);
            boat.pass_until(waits, |boat| boat.is_calling(hook, 4));
        }
        boat.writes_hang = true;
        boat.pass(2, obeys);
        [3, 4].into_iter().for_each(|version| boat.roll_back(version));
        assert!(boat.pass_until(obeys, |boat| boat.has == Some(2)) <= 10, "{in_mid_upgrade:?}");
        boat.pass(100, obeys);
        assert!(boat.has == Some(2) && boat.calls.iter().all(|(hook, _)| *hook != Hook::Stop));
        boat.writes_hang = false;
        boat.pass(20, obeys);
        assert!(boat.bench.runs(&boat.version(2)));
    }
}

#[test]
fn by_its_fallback_as_soon_as_a_slow_swap_ends() {
    let mut boat = Aboard::on(3);
    boat.writes_hang = true;
    boat.roll_back(3);
    boat.pass(10, loads_only_current);
    boat.writes_hang = false;
    boat.pass(1, loads_only_current);
    assert!(boat.says() == Some(2) && boat.calls.iter().all(|(hook, _)| *hook != Hook::Stop));
}

/// The boat has just verified version 2, and the swap to it hangs. The model rots meanwhile.
fn rot_behind_a_hung_swap(mut boat: Aboard) -> Aboard {
    boat.writes_hang = true;
    boat.pass(60, obeys);
    boat.corrupt(2);
    boat.calls.clear();
    boat
}

#[test]
fn one_that_rots_while_its_swap_hangs_is_never_loaded() {
    let mut checked = Aboard::on(1);
    checked.deliver(2);
    checked.pass_until(|_, _| None, |boat| boat.is_calling(Hook::Check, 2));
    for boat in [checked, Aboard::on(2).restart()] {
        let mut boat = rot_behind_a_hung_swap(boat);
        boat.writes_hang = false;
        boat.pass(60, obeys);
        assert_eq!((boat.has, boat.says()), (Some(2), Some(2)));
    }
}

#[test]
fn nor_by_a_revert_that_leaves_that_swap_behind() {
    let mut boat = Aboard::on(2);
    boat.deliver(3);
    boat.pass_until(
        |hook, _| (hook == Hook::Check).then_some(Answer::Passed),
        |it| it.is_calling(Hook::Activate, 3),
    );
    let mut boat = rot_behind_a_hung_swap(boat.restart());
    boat.roll_back(3);
    boat.pass(30, obeys);
    assert_eq!(boat.has, Some(1));
}

#[test]
fn even_one_that_an_old_data_folder_never_knew() {
    let mut boat = Aboard { has: Some(2), ..Aboard::on(1).restart() };
    boat.roll_back(2);
    boat.pass(60, |hook, _| Some(Answer::of(hook == Hook::Stop)));
    assert!(boat.has != Some(2), "it is left running");
}

#[test]
fn or_that_a_rotation_may_have_withdrawn() {
    let mut boat = Aboard { has: Some(2), ..Aboard::on(1).restart() };
    boat.bench.hear(&crate::office::Office::new().rotate());
    boat.pass(30, |hook, _| Some(Answer::of(hook == Hook::Stop)));
    assert_eq!(boat.has, None);
}

#[test]
fn in_time_though_activate_hangs_or_the_daemon_restarts_first() {
    for restarts in [false, true] {
        let mut boat = Aboard { has: Some(2), ..Aboard::on(1).restart() };
        boat.roll_back(2);
        boat.bench.work(&[Lane::Records]);
        if restarts {
            boat = boat.restart();
        }
        let only_stops = |hook, _| (hook == Hook::Stop).then_some(Answer::Passed);
        assert!(boat.pass_until(only_stops, |boat| boat.has.is_none()) <= 30);
        boat.pass(1, obeys);
        assert_eq!(boat.says(), Some(1));
    }
}

#[test]
fn a_boat_that_was_only_away_is_neither_stopped_nor_stepped_back_for_that() {
    let mut boat = Aboard::on(2).restart();
    boat.roll_back(3);
    boat.pass(60, obeys);
    assert_eq!(boat.calls, [(Hook::Activate, 2)]);

    // Its detector is late to come up.
    boat = boat.restart();
    boat.pass(60, |hook, _| Some(Answer::of(hook == Hook::Stop)));
    boat.pass(120, obeys);
    assert!(boat.says() == Some(2) && boat.loads().iter().all(|&version| version == 2));
}

#[test]
fn a_restart_gives_a_version_that_the_disk_never_knew_no_more_time() {
    let only_stops = |hook, _| (hook == Hook::Stop).then_some(Answer::Passed);
    let mut boat = Aboard { has: Some(2), ..Aboard::on(1).restart() };
    boat.roll_back(2);
    boat.pass(15, only_stops);
    boat = boat.restart();
    boat.pass(15, only_stops);
    assert!(boat.has != Some(2), "the 30 s began again");
}

#[test]
fn nor_do_many_however_quickly_they_come() {
    for every in [1, 2, 5, 13] {
        let mut boat = Aboard { has: Some(2), ..Aboard::on(1).restart() };
        boat.roll_back(2);
        for second in 1..=27 {
            assert!(boat.has == Some(2) || second > 20, "it was stopped early");
            boat.pass(1, |hook, _| (hook == Hook::Stop).then_some(Answer::Passed));
            if second % every == 0 {
                boat = boat.restart();
            }
        }
        assert_eq!(boat.has, None, "with a restart every {every} s");
    }
}

#[test]
fn a_revert_goes_no_further_back_than_a_fallback_that_the_disk_can_repair() {
    let mut boat = Aboard::on(3);
    boat.corrupt(2);
    boat.roll_back(3);
    boat.pass(100, obeys);
    assert_eq!(boat.has, Some(2));
    assert_eq!(boat.loads(), [2], "it fell past a version that its disk could repair");
}

#[test]
fn even_if_its_base_is_corrupt_too() {
    let mut boat = Aboard::on(4);
    boat.corrupt(2);
    boat.corrupt(3);
    boat.roll_back(4);
    boat.pass(100, obeys);
    assert_eq!(boat.has, Some(3));
    assert_eq!(boat.loads(), [3], "it fell past a version that its disk could repair");
}

#[test]
fn nor_does_a_corrupt_base_step_a_boat_back_with_no_rollback() {
    let mut boat = Aboard::on(3);
    boat.corrupt(2);
    boat.corrupt(3);
    boat.pass(1000, obeys);
    assert_eq!(boat.loads(), [3], "it fell past a version that its disk could repair");
}

#[test]
fn nor_one_that_is_further_back_than_a_sound_version() {
    let mut boat = Aboard::on(2);
    boat.versions[2] = crate::bench::publish(3, &boat.version(1));
    boat.deliver(3);
    boat.pass(10, obeys);
    boat.corrupt(1);
    boat.corrupt(3);
    boat.pass(1000, obeys);
    assert_eq!(boat.loads(), [3, 3], "it fell past a version that its disk could repair");
}

#[test]
fn a_repair_is_tried_again_once_the_revert_has_repaired_the_factory_version() {
    let mut boat = Aboard::on(3);
    boat.corrupt(1);
    boat.corrupt(2);
    boat.roll_back(3);
    boat.bench.work(&[Lane::Records, Lane::Verifies]);
    assert!(boat.bench.run_job(Lane::Builds));
    boat.hung = Some(Lane::Builds);
    boat.pass_until(obeys, |boat| boat.has == Some(1));
    boat.hung = None;
    assert!(boat.pass_until(obeys, |boat| boat.has == Some(2)) <= 30, "it stayed on the factory version");
}

/// A revert holds a build up wherever it is.
#[test]
fn even_if_that_repair_had_read_the_corrupt_block_and_not_yet_ended() {
    let mut boat = Aboard::on(3);
    boat.corrupt(1);
    boat.corrupt(2);
    boat.roll_back(3);
    boat.bench.work(&[Lane::Records, Lane::Verifies]);
    assert!(boat.bench.run_job(Lane::Builds));
    let held_up = boat.bench.ended.pop();
    boat.pass_until(obeys, |boat| boat.has == Some(1));
    boat.bench.ended.extend(held_up);
    assert!(boat.pass_until(obeys, |boat| boat.has == Some(2)) <= 30, "it stayed on the factory version");
}

#[test]
fn no_revert_waits_for_the_reading_of_a_model_that_its_repair_does_not_need() {
    let mut boat = Aboard::on(3);
    boat.ruin(2);
    boat.roll_back(3);
    boat.bench.work(&[Lane::Records, Lane::Verifies]);
    boat.bench.node.doubt(TrackName::DEFAULT, Version::FACTORY);
    for _with_the_delta_and_without in 0..2 {
        assert!(boat.bench.run_job(Lane::Builds));
        boat.bench.report_jobs();
    }
    boat.hung = Some(Lane::Builds);
    assert!(boat.pass_until(obeys, |boat| boat.has == Some(1)) <= 2, "it waited");
}

#[test]
fn but_it_does_not_wait_for_one_that_needs_blocks_or_a_disk_that_hangs() {
    for writes_hang in [false, true] {
        let mut boat = Aboard { writes_hang, ..Aboard::on(3) };
        if writes_hang {
            boat.corrupt(2)
        } else {
            boat.ruin(2)
        }
        boat.roll_back(3);
        assert!(boat.pass_until(obeys, |boat| boat.has == Some(1)) <= if writes_hang { 20 } else { 2 });
        assert_eq!(boat.calls.len(), 1, "{:?}", boat.calls);
    }
}

#[test]
fn status_names_no_version_once_someone_else_has_stopped_the_detector() {
    let mut boat = Aboard::on(2);
    boat.has = None;
    for _ in 0..12 {
        boat.bench.node.handle_sample(boat.bench.now, TrackName::DEFAULT, &[]);
        boat.pass(10, obeys);
    }
    assert_eq!(boat.says(), boat.has, "status names a version that is not running");
}

#[test]
fn and_names_it_again_with_the_next_score() {
    let mut boat = Aboard::on(2);
    boat.bench.node.handle_sample(boat.bench.now, TrackName::DEFAULT, &[]);
    boat.pass(20, obeys);
    assert_eq!(boat.says(), None);
    boat.bench.node.handle_sample(boat.bench.now, TrackName::DEFAULT, &[("score", 0.9)]);
    assert!(boat.says() == Some(2) && boat.calls.is_empty());
}

#[test]
fn a_current_that_is_lost_or_diverted_is_put_back_and_loaded() {
    for leads_to in [None, Some(1)] {
        let mut boat = Aboard::on(2);
        std::fs::remove_file(boat.bench.path(CURRENT)).unwrap();
        if let Some(version) = leads_to {
            let folder = driftnet_store::version_folder(&boat.version(version).release);
            std::os::unix::fs::symlink(folder, boat.bench.path(CURRENT)).unwrap();
        }
        boat.restart_detector();
        boat.pass(200, obeys);
        assert_eq!((boat.has, boat.loads()), (Some(2), vec![2]));
    }
}

#[test]
fn a_rollback_or_rotation_that_is_long_past_stops_no_detector_at_a_start() {
    for (is_rotation, is_slow) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut boat = Aboard::on(if is_rotation { 1 } else { 3 });
        if is_rotation {
            boat.bench.hear(&crate::office::Office::new().rotate());
        } else {
            boat.roll_back(3);
        }
        boat.pass(60, obeys);
        let had = boat.has;
        boat = boat.restart();
        boat.pass(100, |hook, _| {
            (hook == Hook::Stop).then_some(Answer::Passed).or((!is_slow).then_some(Answer::Failed))
        });
        assert_eq!(boat.has, had, "a sound detector was stopped");
    }
}

#[test]
fn nor_does_one_that_an_earlier_start_has_settled() {
    let mut boat = Aboard::on(2).restart();
    boat.roll_back(3);
    boat.pass(60, obeys);
    boat = boat.restart();
    boat.pass(100, |hook, _| Some(Answer::of(hook == Hook::Stop)));
    assert_eq!(boat.has, Some(2), "a sound detector was stopped");
}

/// Its data folder was put back, and its daemon was killed as soon as it had saved the rollback of what the detector runs.
fn restarted_alone_with_an_unknown_model(on: u32) -> Aboard {
    let mut boat = Aboard { has: Some(on + 1), ..Aboard::on(on).restart() };
    boat.roll_back(on + 1);
    boat.bench.work(&[Lane::Records]);
    Aboard { bench: boat.bench.restart_alone(), ..boat }
}

#[test]
fn one_that_is_not_settled_is_stopped_in_time_on_a_boat_that_is_alone() {
    let mut boat = restarted_alone_with_an_unknown_model(1);
    for _ in 0..26 {
        boat.bench.work(&Lane::ALL);
        boat.bench.wait(1.0);
    }
    assert!(boat.is_calling(Hook::Stop, 2), "it is left running");
}

#[test]
fn but_the_first_load_still_gives_a_station_time_to_speak() {
    let mut boat = restarted_alone_with_an_unknown_model(2);
    boat.bench.pass(2);
    assert_eq!(boat.says(), None);
    boat.roll_back(2);
    boat.pass(30, obeys);
    assert_eq!(boat.loads(), [1]);
}

#[test]
fn a_repair_that_hangs_does_not_leave_it_without_a_model() {
    for is_revert in [true, false] {
        let mut boat = Aboard { hung: Some(Lane::Builds), ..Aboard::on(if is_revert { 3 } else { 2 }) };
        boat.corrupt(2);
        if is_revert {
            boat.roll_back(3);
        } else {
            boat = boat.restart();
        }
        boat.pass(200, obeys);
        assert_eq!(boat.has, Some(1), "it has no model");
        boat.hung = None;
        boat.pass(60, obeys);
        assert_eq!(boat.says(), Some(2));
    }
}

#[test]
fn nor_on_the_corrupt_one_if_stop_fails() {
    let mut boat = Aboard { hung: Some(Lane::Builds), ..Aboard::on(2) };
    boat.corrupt(2);
    boat.restart_detector();
    boat = boat.restart();
    let cannot_stop = |hook, _| Some(Answer::of(hook != Hook::Stop));
    boat.pass_until(cannot_stop, is_damaged(2));
    boat.pass(28, cannot_stop);
    assert_eq!(boat.has, Some(1), "the corrupt model is left running");
}

#[test]
fn a_slow_repair_does_not_make_a_revert_late() {
    let mut boat = Aboard { hung: Some(Lane::Builds), ..Aboard::on(3) };
    boat.corrupt(2);
    boat.roll_back(3);
    boat.pass(20, obeys);
    assert_eq!(boat.calls, [(Hook::Activate, 1)]);
    boat.hung = None;
    boat.pass(60, obeys);
    assert_eq!(boat.says(), Some(2));
}

#[test]
fn a_rollback_that_is_saved_together_with_an_import_is_unsettled_too() {
    let mut boat = Aboard { has: Some(2), ..Aboard::on(1).restart() };
    // The first keeps the log busy.
    boat.bench.hear(&boat.version(2).records[0]);
    let records = vec![crate::bench::publish(3, &boat.version(1)).records[0].clone()];
    boat.bench.node.submit(boat.bench.now, BundlePart { records, chunks: Vec::new() });
    boat.roll_back(2);
    boat.bench.work(&[Lane::Records]);
    boat = boat.restart();
    boat.pass(27, |hook, _| Some(Answer::of(hook == Hook::Stop)));
    assert_eq!(boat.has, None, "it is left running");
}

#[test]
fn so_is_one_that_is_itself_imported() {
    let mut boat = Aboard { has: Some(2), ..Aboard::on(1).restart() };
    let second = boat.version(2);
    let records = vec![second.records[0].clone(), crate::bench::FLEET.rollback(&second.release)];
    boat.bench.node.submit(boat.bench.now, BundlePart { records, chunks: Vec::new() });
    boat.bench.wait(0.01);
    boat.bench.work(&[Lane::Records]);
    assert!(boat.bench.node.ledger().is_rolled_back(&second.release));
    boat = boat.restart();
    boat.pass(27, |hook, _| Some(Answer::of(hook == Hook::Stop)));
    assert_eq!(boat.has, None, "it is left running");
}

#[test]
fn and_a_rotation_that_is_imported() {
    let mut boat = Aboard { has: Some(2), ..Aboard::on(1).restart() };
    let records = vec![crate::office::Office::new().rotate()];
    boat.bench.node.submit(boat.bench.now, BundlePart { records, chunks: Vec::new() });
    boat.bench.wait(0.01);
    boat.bench.work(&[Lane::Records]);
    assert!(boat.bench.node.suspicion(TrackName::DEFAULT).is_some());
    boat = boat.restart();
    boat.pass(27, |hook, _| Some(Answer::of(hook == Hook::Stop)));
    assert_eq!(boat.has, None, "it is left running");
}

/// The disk says that version 3 loaded last, and `current` leads there, exactly as on a boat that never left it.
#[test]
fn a_fallback_whose_load_left_no_trace_on_the_disk_is_stopped_in_time() {
    let mut boat = Aboard { writes_hang: true, ..Aboard::on(3) };
    boat.roll_back(3);
    boat.pass_until(obeys, |boat| boat.has == Some(2));
    boat = boat.restart();
    boat.roll_back(2);
    boat.pass(30, |hook, _| (hook == Hook::Stop).then_some(Answer::Passed));
    assert_eq!(boat.has, None, "it is left running");
}

#[test]
fn a_boat_says_what_it_has_loaded_at_a_start_though_the_mark_hangs() {
    let mut boat = Aboard { hung: Some(driftnet_store::Lane::Marks), ..Aboard::on(2).restart() };
    boat.pass(30, obeys);
    assert_eq!([boat.has, boat.says()], [Some(2); 2]);
}
