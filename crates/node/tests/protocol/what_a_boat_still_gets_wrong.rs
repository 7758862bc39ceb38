//! Known issues of a boat's, each as an expected failure. journal/bugs tells of each under its number.

use crate::aboard::{Aboard, CORRUPT, obeys};
use driftnet_node::{Answer, Hook};

/// What the detector has 30 s after a rollback, when nothing on the disk can make the only other version whole.
fn with_no_sound_model() -> Option<u32> {
    let mut boat = Aboard::on(2);
    boat.ruin(1);
    boat.roll_back(2);
    boat.pass(30, obeys);
    boat.has
}

#[test]
fn a_rolled_back_model_is_off_in_time_though_no_sound_one_is_left() {
    assert_eq!(with_no_sound_model(), None);
}

/// K2.
#[test]
#[should_panic(expected = "no revert in 30 s")]
fn it_reverts_in_time_with_no_sound_model_left() {
    assert!(with_no_sound_model() == Some(1), "no revert in 30 s");
}

/// K2. The 30 s leave no time for a second try, and nothing says that one would do better.
#[test]
#[should_panic(expected = "it fell past its last-known-good")]
fn one_failed_activate_in_a_revert_costs_no_further_step_back() {
    let (mut boat, mut has_failed) = (Aboard::on(3), false);
    boat.roll_back(3);
    boat.pass(120, |hook, _| Some(Answer::of(!hook.loads() || std::mem::replace(&mut has_failed, true))));
    assert_eq!(boat.has, Some(2));
    assert!(!boat.loads().contains(&1), "it fell past its last-known-good");
}

/// The boat, once its detector has opened a version 2 that was corrupted after its last verification.
fn corrupted_as_it_is_opened() -> Aboard {
    let mut boat = Aboard::on(1);
    boat.deliver(2);
    let slow_to_open = |hook, _| (hook != Hook::Activate).then_some(Answer::Passed);
    boat.pass_until(slow_to_open, |boat| boat.is_calling(Hook::Activate, 2));
    boat.corrupt(2);
    boat.restart_detector();
    boat.bench.answer(true);
    boat
}

#[test]
fn a_model_that_is_corrupted_as_it_is_opened_is_repaired_and_loaded_again_at_once() {
    assert!(corrupted_as_it_is_opened().pass_until(obeys, |boat| boat.has == Some(2)) <= 5);
}

/// L5.
#[test]
#[should_panic(expected = "the detector has corrupt bytes")]
fn a_model_that_is_corrupted_as_it_is_opened_is_never_loaded() {
    assert!(corrupted_as_it_is_opened().has != Some(CORRUPT), "the detector has corrupt bytes");
}

/// 3.101. The detector comes back just as a `check` of five minutes begins.
#[test]
#[should_panic(expected = "it went without a model")]
fn a_long_check_does_not_keep_a_boat_from_its_fallback() {
    let mut boat = Aboard { has: None, ..Aboard::on(2).restart() };
    let is_down = |hook: Hook, _| (hook != Hook::Check).then_some(Answer::of(!hook.loads()));
    boat.pass(30, is_down);
    boat.deliver(3);
    boat.pass_until(is_down, |boat| boat.is_calling(Hook::Check, 3));
    boat.pass(130, |hook, _| (hook != Hook::Check).then_some(Answer::Passed));
    assert!(boat.has == Some(2), "it went without a model");
}

/// K2.
#[test]
#[should_panic(expected = "it runs the rolled-back model")]
fn a_rolled_back_model_is_off_though_the_detector_obeys_nothing() {
    let mut boat = Aboard::on(2);
    boat.roll_back(2);
    boat.pass(30, |_, _| Some(Answer::Failed));
    assert!(boat.has != Some(2), "it runs the rolled-back model");
}

/// K2.
#[test]
#[should_panic(expected = "it runs the rolled-back model")]
fn or_restarts_with_no_guard_on_a_current_that_cannot_move() {
    let mut boat = Aboard { current_is_stuck: true, ..Aboard::on(2) };
    boat.roll_back(2);
    boat.pass_until(obeys, |boat| boat.has == Some(1));
    boat.restart_detector();
    assert!(boat.has != Some(2), "it runs the rolled-back model");
}

/// K2: see G5. It would otherwise have no model for as long as the repair takes.
#[test]
#[should_panic(expected = "it fell past its last-known-good")]
fn a_slow_repair_of_its_fallback_sends_a_revert_no_further_back() {
    let mut boat = Aboard { hung: Some(driftnet_store::Lane::Builds), ..Aboard::on(3) };
    boat.corrupt(2);
    boat.roll_back(3);
    boat.pass(40, obeys);
    assert!(boat.has != Some(1), "it fell past its last-known-good");
}

fn is_slow_to_confirm(hook: Hook, _: u32) -> Option<Answer> {
    (!hook.loads()).then_some(Answer::Passed)
}

/// The detector has loaded this version, and the daemon is killed before it hears so.
fn killed_as_it_loads(mut boat: Aboard, version: u32) -> Aboard {
    boat.pass_until(is_slow_to_confirm, |boat| boat.is_calling(Hook::Activate, version));
    boat.restart_detector();
    let mut boat = boat.restart();
    boat.pass(60, obeys);
    assert_eq!(boat.has, Some(version));
    boat
}

/// 1.12.
#[test]
#[should_panic(expected = "it stepped back")]
fn a_restart_before_a_load_is_confirmed_costs_no_step_back() {
    let mut boat = Aboard::on(1);
    boat.deliver(2);
    assert!(!killed_as_it_loads(boat, 2).loads().contains(&1), "it stepped back");
}

#[test]
fn such_a_restart_in_a_revert_costs_no_stop_of_the_fallback() {
    let mut boat = Aboard::on(3);
    boat.roll_back(3);
    let calls = killed_as_it_loads(boat, 2).calls;
    assert!(calls.iter().all(|&(hook, _)| hook != Hook::Stop), "a sound detector was stopped");
}

/// 1.100. The fallback's own rollback comes two seconds after the last start.
#[test]
#[should_panic(expected = "it loaded before it had listened")]
fn a_daemon_that_keeps_crashing_in_a_revert_still_listens_before_it_loads() {
    let mut boat = Aboard::on(3);
    boat.roll_back(3);
    boat.pass(1, is_slow_to_confirm);
    let mut bench = boat.bench;
    for _ in 0..6 {
        bench = bench.restart_alone();
        bench.pass(2);
        assert!(bench.node.status().running.is_none(), "it loaded before it had listened");
    }
}

#[test]
fn but_a_long_check_ends_on_a_detector_that_loads_only_the_new_version() {
    let mut boat = Aboard { has: None, ..Aboard::on(2).restart() };
    boat.deliver(3);
    let mut checked_s = 0;
    let detector = |hook: Hook, version| {
        checked_s = if hook == Hook::Check { checked_s + 1 } else { 0 };
        (hook != Hook::Check || checked_s > 200).then_some(Answer::of(!hook.loads() || version == 3))
    };
    boat.pass_until(detector, |boat| boat.has == Some(3));
}

/// 1.12. The daemon is frozen from before the detector's answer until after the deadline for leaving version 2.
#[test]
#[should_panic(expected = "it stepped back")]
fn a_pause_in_a_revert_before_a_newer_load_is_confirmed_costs_no_step_back() {
    let mut boat = Aboard::on(2);
    boat.deliver(3);
    boat.pass_until(is_slow_to_confirm, |boat| boat.is_calling(Hook::Activate, 3));
    boat.restart_detector();
    boat.roll_back(2);
    boat.pass(4, is_slow_to_confirm);
    boat.bench.now += std::time::Duration::from_secs(67);
    boat.bench.wait(0.0);
    boat.pass(60, obeys);
    assert_eq!(boat.has, Some(3));
    assert!(!boat.loads().contains(&1), "it stepped back");
}

/// 1.13. Its `activate` was killed with it, and so has left no note of how it ended.
#[test]
#[should_panic(expected = "a sound detector was stopped")]
fn a_daemon_that_was_away_past_the_deadline_does_not_stop_the_fallback() {
    let mut boat = Aboard::on(3);
    boat.roll_back(3);
    boat.pass_until(is_slow_to_confirm, |boat| boat.is_calling(Hook::Activate, 2));
    boat.restart_detector();
    boat.bench = boat.bench.restart_owing(Some(std::time::Duration::from_secs(60)));
    boat.pass(60, obeys);
    assert!(boat.calls.iter().all(|&(hook, _)| hook != Hook::Stop), "a sound detector was stopped");
}

/// 40.4. Earlier verifications came from the cache, and this one takes 20 s.
#[test]
#[should_panic(expected = "no revert in 30 s")]
fn a_revert_that_waits_for_a_hanging_load_is_in_time_on_a_slow_disk() {
    let mut boat = Aboard::on(2);
    let hangs_on_3 = |hook: Hook, version| (!hook.loads() || version != 3).then_some(Answer::Passed);
    boat.deliver(3);
    boat.pass_until(hangs_on_3, |boat| boat.is_calling(Hook::Activate, 3));
    boat.hung = Some(driftnet_store::Lane::Verifies);
    boat.writes_hang = true;
    boat.roll_back(2);
    let waited = boat.pass_until(hangs_on_3, |boat| boat.bench.node.is_reverting());
    boat.pass(20, hangs_on_3);
    (boat.hung, boat.writes_hang) = (None, false);
    let took = waited + 20 + boat.pass_until(hangs_on_3, |boat| boat.has == Some(1));
    assert!(took <= 30, "no revert in 30 s, but in {took}");
}
