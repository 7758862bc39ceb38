//! Forward only under a stage and no hold, back only for a rollback, and after a restart to where it was.

use std::{sync::Arc, time::Duration};

use crate::aboard::{Aboard, obeys};
use crate::bench::FLEET;
use crate::office::Office;
use driftnet_node::{Answer, CrewsHold, Hook};
use driftnet_release::{BoatId, Direct, Part, Stage, TrackName, Version};
use driftnet_store::{Kept, Lane, RealDisk, Remembered, Store};

const HOUR: Duration = Duration::from_secs(3600);

fn hangs_on(hung: (Hook, u32)) -> impl Fn(Hook, u32) -> Option<Answer> + Copy {
    move |hook, version| ((hook, version) != hung).then_some(Answer::Passed)
}

#[test]
fn not_to_a_version_whose_stage_a_rotation_has_voided_meanwhile() {
    for hook in [Hook::Check, Hook::Activate] {
        let (mut boat, mut office) = (Aboard::on(1), Office::new());
        boat.versions[1] = office.publish(2);
        boat.deliver(2);
        boat.pass_until(hangs_on((hook, 2)), |boat| boat.is_calling(hook, 2));
        boat.bench.hear(&office.rotate());
        boat.pass(60, obeys);
        assert!(boat.says() == Some(1) && !boat.loads().contains(&2), "{:?}", boat.calls);
    }
}

#[test]
fn a_restart_begins_with_the_version_that_it_had_fallen_to() {
    let refuses_second = |hook, version| Some(Answer::of((hook, version) != (Hook::Activate, 2)));
    let mut boat = Aboard::on(3);
    boat.roll_back(3);
    let checks_for_ever = |hook, version| refuses_second(hook, version).filter(|_| hook != Hook::Check);
    boat.pass_until(checks_for_ever, |boat| boat.is_calling(Hook::Check, 2));
    assert_eq!(boat.bench.recover().unwrap(), Version::FACTORY);
    boat = boat.restart();
    boat.has = None;
    boat.pass(60, refuses_second);
    assert!(boat.has == Some(1) && boat.says() == Some(1));

    // The boat has run here, so it is still a fallback.
    boat = boat.restart();
    boat.pass(60, obeys);
    assert!(boat.says() == Some(2) && boat.refused.is_empty());
}

#[test]
fn a_hold_does_not_keep_it_below_the_version_that_a_revert_fell_past() {
    let (mut boat, mut is_first) = (Aboard::on(3), true);
    boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, HOUR).unwrap();
    boat.deliver(4);
    boat.roll_back(3);
    boat.pass(30, |_, _| Some(Answer::of(!std::mem::take(&mut is_first))));
    assert_eq!((boat.loads(), boat.says()), (vec![2, 1, 2], Some(2)));
}

/// The boat has stepped back from version 2, and been held on 1 for so long. The blocks of 2 have just come.
fn repaired_by_air(hold: Duration) -> Aboard {
    let mut boat = Aboard::on(2);
    boat.ruin(2);
    boat.pass_until(obeys, |boat| boat.says() == Some(1));
    boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, hold).unwrap();
    boat.bench.hear_part(&boat.version(2), Part::Model);
    boat
}

#[test]
fn a_hold_keeps_it_from_a_repaired_version_across_a_restart() {
    let mut boat = repaired_by_air(HOUR);
    boat.pass(30, obeys);
    boat = boat.restart();
    boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, HOUR).unwrap();
    boat.pass(3590, obeys);
    assert_eq!(boat.says(), Some(1));
    boat.pass(20, obeys);
    assert_eq!(boat.says(), Some(2));
}

#[test]
fn with_no_hold_a_restart_begins_with_a_repaired_version() {
    let mut boat = repaired_by_air(Duration::ZERO);
    boat.pass_until(hangs_on((Hook::Check, 2)), |boat| boat.is_calling(Hook::Check, 2));
    boat.calls.clear();
    boat = boat.restart();
    boat.pass_until(hangs_on((Hook::Activate, 2)), |boat| boat.is_calling(Hook::Activate, 2));
    assert_eq!(boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, HOUR), Err(Version(2)));
    boat.pass(1, obeys);
    assert_eq!((boat.loads(), boat.says()), (vec![2], Some(2)));
}

#[test]
fn it_returns_to_a_repaired_version_while_a_newer_one_is_on_its_way() {
    let mut boat = repaired_by_air(Duration::ZERO);
    let third = boat.version(3);
    boat.bench.hear(&third.records[0]);
    boat.bench.hear(&crate::bench::FLEET.stage(&third.release, 100.0));
    assert!(boat.pass_until(obeys, |boat| boat.says() == Some(2)) <= 25);
}

#[test]
fn a_hold_is_refused_while_the_repaired_version_loads() {
    let mut boat = repaired_by_air(Duration::ZERO);
    boat.pass_until(hangs_on((Hook::Activate, 2)), |boat| boat.is_calling(Hook::Activate, 2));
    assert_eq!(boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, HOUR), Err(Version(2)));
}

#[test]
fn the_rollback_of_an_older_version_lets_a_newer_one_finish_loading() {
    let (mut boat, is_slow) = (Aboard::on(2), hangs_on((Hook::Activate, 3)));
    boat.deliver(3);
    boat.pass_until(is_slow, |boat| boat.is_calling(Hook::Activate, 3));
    boat.roll_back(2);
    boat.pass(12, is_slow);
    boat.pass(5, obeys);
    assert_eq!((boat.loads(), boat.says()), (vec![3], Some(3)));
}

#[test]
fn but_not_for_so_long_that_the_revert_is_late() {
    let (mut boat, hangs) = (Aboard::on(2), hangs_on((Hook::Activate, 3)));
    boat.deliver(3);
    boat.pass_until(hangs, |boat| boat.is_calling(Hook::Activate, 3));
    boat.roll_back(2);
    assert!(boat.pass_until(hangs, |boat| boat.has == Some(1)) <= 17);
}

#[test]
fn on_a_slow_disk_the_rollback_of_an_older_version_lets_a_newer_one_finish_loading() {
    let is_slow = |hook, version| ((hook, version) != (Hook::Activate, 4)).then_some(Answer::Passed);
    let mut boat = Aboard::on(3);
    // A revert that takes 24 s shows the boat how slow its disk is.
    boat.roll_back(3);
    (0..24).for_each(|_| boat.bench.wait(1.0));
    boat.pass(30, obeys);
    assert_eq!(boat.has, Some(2));
    boat.calls.clear();

    boat.versions[3] = crate::bench::publish(4, &boat.version(2));
    boat.deliver(4);
    boat.pass_until(is_slow, |boat| boat.is_calling(Hook::Activate, 4));
    boat.roll_back(2);
    boat.pass(12, is_slow);
    boat.pass(60, obeys);
    assert_eq!(boat.has, Some(4));
    assert_eq!(boat.loads(), [4], "it stepped back from a live version");
}

#[test]
fn even_while_the_fallback_is_being_verified_which_is_not_begun_again() {
    for confirms in [true, false] {
        let (mut boat, is_slow) = (Aboard::on(2), hangs_on((Hook::Activate, 3)));
        boat.deliver(3);
        boat.pass_until(is_slow, |boat| boat.is_calling(Hook::Activate, 3));
        boat.roll_back(2);
        boat.bench.work(&[Lane::Records]);
        (0..19).for_each(|_| boat.bench.wait(1.0));
        assert!(boat.is_calling(Hook::Activate, 3) && boat.bench.node.is_reverting());
        if confirms {
            boat.bench.answer(true);
            boat.pass(30, obeys);
            assert!(boat.says() == Some(3) && boat.calls.ends_with(&[(Hook::Check, 3)]));
        } else {
            (0..3).for_each(|_| boat.bench.wait(1.0));
            assert!(boat.bench.run_job(Lane::Verifies) && !boat.bench.run_job(Lane::Verifies));
            boat.pass(1, is_slow);
            assert_eq!(boat.has, Some(1));
        }
    }
}

#[test]
fn a_hold_after_a_boot_does_not_undo_what_recover_chose() {
    let mut boat = repaired_by_air(Duration::ZERO);
    boat.pass_until(hangs_on((Hook::Check, 2)), |boat| boat.is_calling(Hook::Check, 2));
    assert_eq!(boat.bench.recover().unwrap(), Version(2));
    boat.restart_detector();
    boat.calls.clear();
    boat = boat.restart();
    boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, HOUR).unwrap();
    boat.pass(60, obeys);
    assert_eq!(boat.loads(), [2], "it stepped back under a hold");
}

/// A neighbour offers the index and the blocks all the time.
#[test]
fn an_index_that_is_corrupted_while_its_model_is_fetched_is_fetched_again() {
    let mut boat = Aboard::on(2);
    let second = boat.version(2);
    boat.ruin(2);
    boat.pass_until(obeys, |boat| boat.says() == Some(1));
    let index = boat.bench.path(driftnet_store::chunk_file(&second.release, Part::Index, 0));
    std::fs::remove_file(&index).unwrap();
    std::fs::write(index, "rot").unwrap();
    for _ in 0..60 {
        boat.bench.hear_part(&second, Part::Index);
        boat.bench.hear_part(&second, Part::Model);
        boat.pass(1, obeys);
    }
    assert!(boat.says() == Some(2), "it never asked for the index");
}

#[test]
fn a_failed_load_goes_back_to_a_version_that_was_repaired_meanwhile() {
    let mut boat = Aboard::on(2);
    let hangs = |hook, version| ((hook, version) != (Hook::Activate, 3)).then_some(Answer::Passed);
    boat.versions[2] = crate::bench::publish(3, &crate::bench::FLEET.factory);
    boat.ruin(2);
    boat.pass_until(obeys, |boat| boat.says() == Some(1));
    boat.deliver(3);
    boat.pass_until(hangs, |boat| boat.is_calling(Hook::Activate, 3));
    boat.bench.hear_part(&boat.version(2), Part::Model);
    boat.pass(5, hangs);
    assert!(boat.bench.holds(driftnet_store::version_folder(&boat.version(2).release), &boat.version(2)));
    boat.calls.clear();
    boat.bench.answer(false);
    boat.pass(10, obeys);
    assert!(boat.loads()[0] == 2, "it went back below its last-known-good: {:?}", boat.calls);
}

#[test]
fn three_rollbacks_lead_a_held_boat_to_the_version_before_them() {
    for (apart_s, restarts) in [(30, false), (30, true), (0, false)] {
        let mut boat = Aboard::on(5);
        if restarts {
            boat = boat.restart();
            boat.pass(30, obeys);
        }
        boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, HOUR).unwrap();
        for version in [5, 4, 3] {
            boat.roll_back(version);
            boat.pass(apart_s, obeys);
        }
        boat.pass(30 - apart_s, obeys);
        assert_eq!(boat.has, Some(2));
        // Three at once leave no time to rebuild it first.
        assert!(apart_s == 0 || !boat.loads().contains(&1), "{:?}", boat.calls);
    }
}

#[test]
fn after_corruption_it_falls_past_a_version_that_does_not_load() {
    let mut boat = Aboard::on(3);
    boat.ruin(3);
    boat.pass_until(
        |hook, version| Some(Answer::of(!hook.loads() || version != 2)),
        |boat| boat.has == Some(1),
    );
}

#[test]
fn recover_does_not_move_a_held_boat_to_a_repaired_version() {
    let mut boat = repaired_by_air(HOUR);
    boat.pass(30, obeys);
    let entries = vec![Kept::HeldOn(TrackName::DEFAULT, Version(2), BoatId(1))];
    let (disk, second) =
        (RealDisk::new(boat.bench.path("")), Remembered { entries, ..Remembered::default() });
    let (store, contents) = Store::open_with(Arc::new(disk), Arc::new(Direct), None, second).unwrap();
    assert_eq!(store.recover(&contents, || false).unwrap().version, Version(1));
}

/// The versions that a boat loads in an hour. Every 40 s, `crashes` is given its version and the number of the round.
fn runs_with_crashes(is_licensed: bool, is_held: bool, crashes: impl Fn(u32, usize) -> bool) -> Vec<u32> {
    let mut boat = Aboard::on(1);
    let second = boat.version(2);
    let mut stage = Stage::for_all(second.release.id(), Version(2), FLEET.trust.epoch());
    stage.plan.step_back = is_licensed;
    boat.bench.hear(&second.records[0]);
    boat.bench.hear(&stage.sign(&FLEET.rollout_key, &FLEET.trust).unwrap());
    boat.pass(1, obeys);
    boat.bench.hear_part(&second, Part::Delta);
    boat.pass_until(obeys, |boat| boat.says() == Some(2));
    for round in 0..90 {
        boat.pass(40, obeys);
        if crashes(boat.has.unwrap(), round) {
            boat = boat.restart();
            let left = if is_held { HOUR } else { Duration::ZERO };
            boat.bench.node.resume_hold(TrackName::DEFAULT, CrewsHold { left, began_on: None });
        }
    }
    assert_eq!(boat.bench.recover().ok(), boat.has.map(Version));
    boat.loads()
}

/// A known issue: journal/bugs/4.46-no-step-back-from-crashes.md.
#[test]
#[should_panic(expected = "it stayed on the version that crashes it")]
fn with_a_licence_it_steps_back_from_a_version_that_keeps_crashing_it() {
    let loads = runs_with_crashes(true, false, |version, _| version == 2);
    assert!(loads.last() == Some(&1), "it stayed on the version that crashes it");
}

#[test]
fn crashes_send_it_back_neither_with_no_licence_nor_under_a_hold() {
    for (is_licensed, is_held) in [(false, false), (true, true)] {
        assert!(!runs_with_crashes(is_licensed, is_held, |version, _| version == 2).contains(&1));
    }
}

#[test]
fn power_cuts_do_not_cost_it_its_version() {
    for cuts in [3, 5, 7, 40] {
        assert_eq!(runs_with_crashes(true, false, |_, round| round < cuts).last(), Some(&2), "{cuts}");
    }
}
