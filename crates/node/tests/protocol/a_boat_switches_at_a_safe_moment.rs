//! One boat with a `may_switch` command.

use std::time::Duration;

use driftnet_node::{
    Activity, Answer, Has, Hook,
    wire::{Body, Digest, Message},
};
use driftnet_release::{BitSet, BoatId, Epoch, MaySwitch, Part, Stage, TrackName, Version};

use crate::{
    aboard::{Aboard, obeys},
    bench::FLEET,
};

/// A detector that obeys, with a `may_switch` that gives this answer, or hangs.
fn asking(answer: Option<Answer>) -> impl Fn(Hook, u32) -> Option<Answer> + Copy {
    move |hook, version| if hook == Hook::MaySwitch { answer } else { obeys(hook, version) }
}

const NO: Option<Answer> = Some(Answer::Failed);

/// The boat runs version 2, and has been told "not now" for a minute about version 3.
fn waiting() -> Aboard {
    let boat = Aboard::on(2);
    boat.bench.set_may_switch();
    let mut boat = boat.restart();
    boat.pass(30, asking(NO));
    assert_eq!((boat.says(), state(&boat), count(&boat, Hook::MaySwitch)), (Some(2), MaySwitch::Idle, 0));
    boat.deliver(3);
    boat.pass(60, asking(NO));
    assert!(boat.says() == Some(2) && state(&boat).is_waiting());
    boat
}

fn state(boat: &Aboard) -> MaySwitch {
    boat.bench.node.status().may_switch
}

fn count(boat: &Aboard, hook: Hook) -> usize {
    boat.calls.iter().filter(|call| call.0 == hook).count()
}

fn waive(boat: &mut Aboard, number: u16) {
    let stage = Stage::for_all(boat.version(3).release.id(), Version(3), Epoch::FIRST);
    let waiver = Stage { boats: Some(BitSet::from_iter([number])), retry: number, ..stage }.into_waiver();
    boat.bench.hear(&waiver.sign(&FLEET.rollout_key, &FLEET.trust).unwrap());
}

#[test]
fn a_gap_of_a_few_seconds_will_do_and_check_runs_once() {
    let mut boat = waiting();
    boat.pass(3, obeys);
    assert_eq!((boat.has, count(&boat, Hook::Check)), (Some(3), 1));
    assert_eq!(boat.calls.last_chunk(), Some(&[(Hook::MaySwitch, 3), (Hook::Activate, 3)]));
    boat.pass(2, obeys);
    assert_eq!((state(&boat), boat.refused.len()), (MaySwitch::Idle, 0));
}

#[test]
fn a_yes_that_is_taken_back_during_the_verification_does_not_count() {
    let (mut boat, mut yeses) = (waiting(), 1);
    boat.pass(60, |hook, version| match hook {
        Hook::MaySwitch => Some(Answer::of(std::mem::take(&mut yeses) == 1)),
        _ => obeys(hook, version),
    });
    assert_eq!((boat.has, count(&boat, Hook::Check), yeses), (Some(2), 1, 0));
}

#[test]
fn a_yes_that_comes_late_is_asked_for_once_more() {
    for (then, runs) in [(Answer::Failed, 2), (Answer::Passed, 3)] {
        let mut boat = waiting();
        let answer = |boat: &mut Aboard, seconds, mut first: Option<Answer>, then: Option<Answer>| {
            boat.pass(seconds, |hook, version| match hook {
                Hook::MaySwitch => first.take().or(then),
                _ => obeys(hook, version),
            })
        };
        answer(&mut boat, 30, Some(Answer::Passed), None);
        answer(&mut boat, 30, Some(Answer::Passed), None);
        assert_eq!(boat.has, Some(2));
        answer(&mut boat, 10, Some(then), NO);
        assert_eq!((boat.has, count(&boat, Hook::Check)), (Some(runs), 1));
    }
}

#[test]
fn a_detector_that_activate_could_not_reach_may_still_be_at_work() {
    let mut boat = waiting().restart();
    boat.calls.clear();
    for seconds in [20, 200] {
        boat.pass(seconds, |hook, version| match hook {
            Hook::MaySwitch => NO,
            Hook::Activate if seconds == 20 => Some(Answer::DidNotRun),
            _ => obeys(hook, version),
        });
    }
    assert!(boat.has == Some(2) && !boat.calls.contains(&(Hook::Activate, 3)) && state(&boat).is_waiting());
}

#[test]
fn what_rots_during_the_wait_is_repaired_and_not_blamed() {
    let mut boat = waiting();
    boat.corrupt(3);
    boat.pass_until(obeys, |boat| boat.has != Some(2));
    assert_eq!((boat.has, count(&boat, Hook::Check), boat.refused.len()), (Some(3), 1, 0));
}

#[test]
fn a_rollback_interrupts_the_asking_and_its_revert_does_not_ask() {
    for (rolled_back, runs) in [(2, 1), (3, 2)] {
        let mut boat = waiting();
        boat.pass_until(asking(None), |boat| boat.is_calling(Hook::MaySwitch, 3));
        boat.roll_back(rolled_back);
        assert!(!boat.is_calling(Hook::MaySwitch, 3));
        boat.pass(3, asking(None));
        assert_eq!((boat.has, state(&boat).is_waiting()), (Some(runs), rolled_back == 2));
    }
}

fn loads_only_the_new(hook: Hook, version: u32) -> Option<Answer> {
    Some(Answer::of(hook != Hook::MaySwitch && (!hook.loads() || version == 3)))
}

#[test]
fn a_detector_that_fails_to_reload_may_still_be_at_work() {
    for is_restarted in [true, false] {
        let mut boat = waiting();
        if is_restarted {
            boat = boat.restart();
        } else {
            boat.bench.node.doubt_detector(TrackName::DEFAULT);
        }
        boat.pass(300, loads_only_the_new);
        assert!(boat.has == Some(2) && state(&boat).is_waiting(), "{:?}", boat.loads());
        boat.pass(10, |hook, version| {
            obeys(hook, version).filter(|_| !hook.loads()).or(loads_only_the_new(hook, version))
        });
        assert_eq!(boat.has, Some(3));
    }
}

#[test]
fn a_boat_whose_detector_is_stopped_does_not_ask() {
    // Until `current` is gone and `stop` has run again, the detector may restart on the rolled-back version.
    for (stopped_for, is_sure) in [(0, false), (60, true)] {
        let mut boat = waiting();
        boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, Duration::from_secs(3600)).unwrap();
        boat.ruin(1);
        boat.roll_back(2);
        boat.pass_until(asking(NO), |boat| boat.has.is_none());
        boat.pass(stopped_for, asking(NO));
        assert_eq!(boat.bench.node.detector_has(TrackName::DEFAULT) == Has::Nothing, is_sure);
        boat.calls.clear();
        boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, Duration::ZERO).unwrap();
        boat.pass_until(asking(NO), |boat| boat.says() == Some(3));
        assert_eq!(count(&boat, Hook::MaySwitch), 0);
    }
}

#[test]
fn nor_does_one_that_can_be_rid_of_a_rolled_back_model_in_no_other_way() {
    let mut boat = waiting();
    boat.roll_back(2);
    boat.calls.clear();
    let detector = |hook, version| if hook == Hook::Stop { NO } else { loads_only_the_new(hook, version) };
    boat.pass_until(detector, |boat| boat.says() == Some(3));
    assert_eq!(count(&boat, Hook::MaySwitch), 0);
}

#[test]
fn a_return_to_the_held_version_does_not_ask() {
    let mut boat = waiting();
    boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, Duration::from_secs(3600)).unwrap();
    boat.ruin(2);
    boat.pass_until(asking(NO), |boat| boat.says() == Some(1));
    boat.pass(30, asking(NO));
    for _ in 0..60 {
        [Part::Delta, Part::Model].into_iter().for_each(|part| boat.bench.hear_part(&boat.version(2), part));
        boat.pass(2, asking(NO));
    }
    assert_eq!(boat.has, Some(2));
}

#[test]
fn the_reported_wait_ends_at_the_yes() {
    let mut boat = waiting();
    let is_slow_to_load = |hook: Hook, version| obeys(hook, version).filter(|_| !hook.loads());
    boat.pass_until(is_slow_to_load, |boat| boat.is_calling(Hook::Activate, 3));
    assert_eq!(state(&boat), MaySwitch::Idle);
}

#[test]
fn only_a_new_claim_of_more_records_delays_the_next_asking() {
    let mut boat = waiting();
    let mut askings_beside = |claim: u64, seconds| {
        boat.calls.clear();
        for _ in 0..seconds {
            let hello = Message::Hello(Digest(claim));
            boat.bench.receive(BoatId(2), Body::Messages(vec![hello]));
            boat.pass(1, asking(NO));
        }
        count(&boat, Hook::MaySwitch)
    };
    for claim in [1, 2] {
        assert!(askings_beside(claim, 18) <= 1);
        askings_beside(claim, 6);
        assert!(askings_beside(claim, 60) >= 20);
    }
}

#[test]
fn a_command_that_keeps_failing_is_told_of_and_blames_no_version() {
    let mut boat = waiting();
    boat.pass(60, asking(Some(Answer::DidNotRun)));
    assert!(!state(&boat).is_failing());
    boat.pass(80, asking(Some(Answer::DidNotRun)));
    assert!(state(&boat).is_failing() && boat.has == Some(2) && boat.refused.is_empty());
    boat.pass(12, asking(NO));
    assert!(state(&boat).is_waiting() && !state(&boat).is_failing());
}

#[test]
fn a_command_that_hangs_keeps_no_config_away() {
    let mut boat = waiting();
    boat.pass_until(asking(None), |boat| boat.is_calling(Hook::MaySwitch, 3));
    assert_eq!(boat.bench.node.activity(TrackName::DEFAULT), Activity::Running);
    assert!(!boat.bench.node.has_move_due(TrackName::DEFAULT));
}

#[test]
fn a_waiver_counts_only_for_the_boats_that_it_names() {
    let mut boat = waiting();
    waive(&mut boat, 2);
    boat.pass(30, asking(NO));
    assert_eq!(boat.has, Some(2));
    waive(&mut boat, 1);
    boat.pass(3, asking(NO));
    assert_eq!((boat.has, count(&boat, Hook::Check)), (Some(3), 1));
}

#[test]
fn a_hold_outranks_a_yes_and_a_waiver_and_costs_no_second_check() {
    let mut boat = waiting();
    boat.pass_until(asking(None), |boat| boat.is_calling(Hook::MaySwitch, 3));
    boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, Duration::from_secs(60)).unwrap();
    boat.bench.wait(0.0);
    waive(&mut boat, 1);
    boat.pass(58, obeys);
    assert_eq!((boat.has, state(&boat)), (Some(2), MaySwitch::Idle));
    boat.pass(5, obeys);
    assert_eq!((boat.has, count(&boat, Hook::Check)), (Some(3), 1));
}

#[test]
fn restarts_neither_reset_the_age_nor_count_against_the_version() {
    let mut boat = waiting();
    for minutes in 1..=5 {
        boat.pass(70, asking(NO));
        boat = boat.restart();
        boat.pass(1, asking(NO));
        assert!(state(&boat).waited_s() >= Some(60 * minutes), "{:?}", state(&boat));
    }
    boat.pass(30, asking(NO));
    boat.pass(3, obeys);
    assert_eq!((boat.has, boat.refused.len()), (Some(3), 0));
}
