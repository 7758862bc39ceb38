//! Not for a shutdown, nor for a command that never ran.

use crate::aboard::{Aboard, obeys};
use crate::bench::FLEET;
use driftnet_node::{Answer, Hook};
use driftnet_release::{Content, Stage, Version};

fn offered_second() -> Aboard {
    let mut boat = Aboard::on(1);
    boat.deliver(2);
    boat
}

fn never_loads(hook: Hook, _: u32) -> Option<Answer> {
    (!hook.loads()).then_some(Answer::Passed)
}

#[test]
fn a_command_that_did_not_run_is_tried_again_ever_more_seldom() {
    for missing in [Hook::Check, Hook::Activate] {
        let mut boat = offered_second();
        let answer = |call| if call == (missing, 2) { Answer::DidNotRun } else { Answer::Passed };
        boat.pass(600, |hook, version| Some(answer((hook, version))));
        assert!((2..12).contains(&boat.calls.iter().filter(|&&call| call == (missing, 2)).count()));
        assert!(boat.says() == Some(1) && boat.refused.is_empty());
        boat.pass(125, obeys);
        assert_eq!(boat.says(), Some(2));
    }
}

#[test]
fn a_revert_does_not_fall_past_a_version_whose_activate_did_not_run() {
    let mut boat = Aboard::on(3);
    boat.roll_back(3);
    boat.pass(10, |_, _| Some(Answer::DidNotRun));
    boat.pass(2, obeys);
    assert!(boat.says() == Some(2) && !boat.loads().contains(&1));
}

#[test]
fn a_failed_activate_counts_only_once_the_old_version_has_loaded() {
    for old_one_loads in [false, true] {
        let mut boat = offered_second();
        let detector = |hook, version| match (hook, version) {
            (Hook::Activate, 2) => Some(Answer::Failed),
            (Hook::Activate, _) => old_one_loads.then_some(Answer::Passed),
            _ => Some(Answer::Passed),
        };
        boat.pass(50, detector);
        assert_eq!(boat.refused.contains(&Version(2)), old_one_loads);
        boat = boat.restart();
        boat.pass(60, obeys);
        assert_eq!(boat.says(), Some(if old_one_loads { 1 } else { 2 }));
    }
}

#[test]
fn and_not_if_that_versions_activate_could_not_be_run_either() {
    let mut boat = offered_second();
    boat.pass(20, |hook, version| match (hook, version) {
        (Hook::Activate, 2) => Some(Answer::Failed),
        (Hook::Activate, _) => Some(Answer::DidNotRun),
        _ => Some(Answer::Passed),
    });
    assert!(boat.loads().contains(&2));
    boat.pass(120, obeys);
    assert!(boat.says() == Some(2) && boat.refused.is_empty());
}

#[test]
fn shutdowns_are_not_crashes() {
    let mut boat = offered_second();
    for _ in 0..6 {
        let until_the_second =
            |hook, version| if version == 2 { never_loads(hook, 2) } else { obeys(hook, 1) };
        assert!(boat.pass_until(until_the_second, |boat| boat.is_calling(Hook::Activate, 2)) <= 25);
        boat.bench.node.end(boat.bench.now);
        boat.bench.wait(0.0);
        assert!(boat.pass_until(never_loads, |boat| boat.bench.node.may_end()) <= 1);
        boat = boat.restart();
    }
    assert_eq!(boat.refused, []);
}

#[test]
fn nor_are_restarts_while_the_detector_is_down() {
    let mut boat = offered_second();
    for _ in 0..6 {
        boat.pass(300, |hook, _| Some(Answer::of(!hook.loads())));
        boat = boat.restart();
    }
    assert!(boat.pass_until(obeys, |boat| boat.says() == Some(2)) <= 25);
}

#[test]
fn an_order_ends_the_wait_that_crashes_brought() {
    let mut boat = offered_second();
    for _ in 0..6 {
        let until_the_second =
            |hook, version| if version == 2 { never_loads(hook, 2) } else { obeys(hook, 1) };
        boat.pass_until(until_the_second, |boat| boat.is_calling(Hook::Activate, 2));
        boat = boat.restart();
    }
    boat.pass(30, obeys);
    assert_eq!(boat.says(), Some(1));
    let stage = FLEET.stage(&boat.version(2).release, 100.0);
    let Content::Stage(stage) = stage.content.clone() else { unreachable!() };
    let order = Stage { retry: 1, boats: Some([1].into_iter().collect()), ..stage };
    boat.bench.hear(&order.sign(&FLEET.rollout_key, &FLEET.trust).unwrap());
    assert!(boat.pass_until(obeys, |boat| boat.says() == Some(2)) <= 25);
}

#[test]
fn nor_for_orderly_ends_on_a_boat_whose_revert_ended_in_stop() {
    let only_stops = |hook, _| (hook != Hook::Check).then_some(Answer::of(hook == Hook::Stop));
    let mut boat = Aboard::on(2);
    boat.deliver(3);
    boat.current_is_stuck = true;
    boat.roll_back(2);
    for _ in 0..4 {
        boat.pass(40, only_stops);
        boat.pass_until(only_stops, |boat| boat.is_calling(Hook::Check, 3));
        boat.bench.node.end(boat.bench.now);
        boat.bench.wait(0.0);
        boat.pass_until(only_stops, |boat| boat.bench.node.may_end());
        boat = boat.restart();
    }
    boat.pass(40, only_stops);
    assert!(boat.refused.is_empty());
}

#[test]
fn a_command_that_failed_while_the_disk_gave_read_errors_is_tried_again() {
    for failing in [Hook::Check, Hook::Activate] {
        let mut boat = Aboard::on(2);
        boat.deliver(3);
        let is_slow = |hook, _| (hook != failing).then_some(Answer::Passed);
        boat.pass_until(is_slow, |boat| boat.is_calling(failing, 3));
        boat.bench.answer(false);
        boat.bench.fail_to_read();
        boat.pass(60, obeys);
        assert!(boat.says() == Some(3) && boat.refused.is_empty(), "{failing:?}");
    }
}
