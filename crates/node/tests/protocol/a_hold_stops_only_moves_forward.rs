use std::time::Duration;

use crate::aboard::{Aboard, obeys};
use crate::bench::{Bench, FLEET, publish};
use crate::no_replay_renews_a_hold::{hear, list};
use driftnet_node::{Answer, CrewsHold, Hook};
use driftnet_release::{BoatId, Part, TrackName, Version};
use driftnet_store::{CURRENT, Kept, Lane, Remembered, chunk_file};

const MINUTE: Duration = Duration::from_secs(60);

/// Version 2 is built and staged, and the detector is checking it.
fn checking() -> Bench {
    let mut bench = Bench::new();
    bench.pass(30);
    bench.deliver(&publish(2, &FLEET.factory));
    bench.work(&Lane::ALL);
    assert_eq!(bench.call.as_ref().map(|call| call.hook), Some(Hook::Check));
    bench
}

#[test]
fn a_hold_stops_a_check_and_lasts_exactly_its_lease() {
    let mut bench = checking();
    bench.node.hold(bench.now, TrackName::DEFAULT, MINUTE).unwrap();
    bench.wait(0.0);
    bench.pass(59);
    assert!(bench.runs(&FLEET.factory));
    bench.pass(2);
    assert!(bench.runs(&publish(2, &FLEET.factory)));
}

#[test]
fn a_hold_that_comes_after_the_swap_has_begun_is_refused() {
    let mut bench = checking();
    bench.answer(true);
    bench.run_job(Lane::Swaps);
    bench.report_jobs();
    assert_eq!(bench.node.hold(bench.now, TrackName::DEFAULT, MINUTE), Err(Version(2)));
    assert_eq!(bench.node.status().held_for_s, 0);
}

#[test]
fn even_while_the_version_is_verified_again_after_a_hung_swap() {
    let (mut bench, second) = (checking(), publish(2, &FLEET.factory));
    bench.answer(true);
    for _verify_then_offer in 0..2 {
        bench.run_job(Lane::Swaps);
        bench.report_jobs();
    }
    bench.wait(40.0);
    bench.run_job(Lane::Swaps);
    bench.report_jobs();
    assert!(bench.holds(CURRENT, &second) && bench.call.is_none());
    assert_eq!(bench.node.hold(bench.now, TrackName::DEFAULT, MINUTE), Err(Version(2)));
    bench.pass(10);
    assert!(bench.runs(&second));
}

#[test]
fn but_not_once_a_swap_has_failed_and_the_detector_has_kept_its_version() {
    let mut bench = checking();
    bench.answer(true);
    for _verify_then_offer in 0..2 {
        bench.run_job(Lane::Swaps);
        bench.report_jobs();
    }
    bench.fail_swaps();
    bench.report_jobs();
    bench.work(&Lane::ALL);
    assert_eq!(bench.node.hold(bench.now, TrackName::DEFAULT, MINUTE), Ok(()));
    bench.pass(59);
    assert!(bench.runs(&FLEET.factory));
}

#[test]
fn shores_hold_stops_a_check_though_it_cannot_yet_be_confirmed() {
    let mut boat = Aboard::on(1);
    let refuses =
        |hook: Hook, version| (hook != Hook::Check || version == 2).then_some(Answer::of(!hook.loads()));
    boat.deliver(2);
    boat.pass_until(refuses, |boat| boat.loads() == [2, 1]);
    boat.versions.push(publish(3, &FLEET.factory));
    boat.deliver(3);
    boat.pass_until(refuses, |boat| boat.is_calling(Hook::Check, 3));
    hear(&mut boat.bench, &list(1000, Some((1000, 3600))));
    boat.pass(300, obeys);
    assert!(boat.says() == Some(1) && !boat.loads().contains(&3), "{:?}", boat.calls);
}

fn hold(boat: &mut Aboard, length: Duration) {
    boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, length).unwrap();
    boat.pass(1, obeys);
}

#[test]
fn a_boat_returns_to_the_version_that_it_is_held_on_and_goes_no_further() {
    for is_renewed in [false, true] {
        let mut boat = Aboard::on(2);
        hold(&mut boat, 60 * MINUTE);
        boat.ruin(2);
        boat.pass_until(obeys, |boat| boat.says() == Some(1));
        boat.versions[2] = publish(3, &FLEET.factory);
        boat.deliver(3);
        if is_renewed {
            hold(&mut boat, 60 * MINUTE);
        }
        boat.pass(30, obeys);
        boat.bench.hear_part(&boat.version(2), Part::Model);
        boat.pass(120, obeys);
        assert_eq!(boat.loads(), [1, 2]);
        hold(&mut boat, Duration::ZERO);
        boat.pass_until(obeys, |boat| boat.says() == Some(3));
    }
}

#[test]
fn a_hold_that_ends_while_the_boat_has_no_model_binds_it_to_no_version() {
    let mut boat = Aboard::on(2);
    let refuses_factory = |hook: Hook, version| Some(Answer::of(!hook.loads() || version != 1));
    hold(&mut boat, 60 * MINUTE);
    boat.ruin(2);
    boat.pass_until(refuses_factory, |boat| boat.has.is_none());
    boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, Duration::ZERO).unwrap();
    boat.versions[2] = publish(3, &FLEET.factory);
    boat.deliver(3);
    boat.pass_until(refuses_factory, |boat| boat.has == Some(3));
}

/// Three rollbacks have led the boat to version 1, since its disk has nothing left of version 2.
fn reverted_past_a_displaced_version(held_for: Duration) -> Aboard {
    let mut boat = Aboard::on(5);
    std::fs::remove_file(boat.bench.path(chunk_file(&boat.version(2).release, Part::Delta, 0))).unwrap();
    boat = boat.restart();
    boat.pass(30, obeys);
    hold(&mut boat, held_for);
    [5, 4, 3].into_iter().for_each(|version| boat.roll_back(version));
    boat.pass(60, obeys);
    assert_eq!(boat.has, Some(1));
    boat
}

fn restart_held(boat: Aboard) -> Aboard {
    let began_on = boat.bench.node.hold_began_on(TrackName::DEFAULT);
    let mut boat = boat.restart();
    boat.bench.node.resume_hold(TrackName::DEFAULT, CrewsHold { left: 60 * MINUTE, began_on });
    boat
}

pub fn offer_second(boat: &mut Aboard) {
    for _ in 0..120 {
        for part in [Part::Delta, Part::Index, Part::Model] {
            boat.bench.hear_part(&boat.version(2), part);
        }
        boat.pass(1, obeys);
    }
}

#[test]
fn a_hold_from_after_a_revert_keeps_the_boat_from_a_displaced_version() {
    let mut boat = reverted_past_a_displaced_version(Duration::ZERO);
    hold(&mut boat, 60 * MINUTE);
    offer_second(&mut boat);
    assert_eq!(boat.has, Some(1));
    boat = restart_held(boat);
    offer_second(&mut boat);
    assert_eq!(boat.has, Some(1));
    hold(&mut boat, Duration::ZERO);
    boat.pass_until(obeys, |boat| boat.has == Some(2));
}

#[test]
fn a_hold_from_before_the_revert_does_not() {
    let mut boat = reverted_past_a_displaced_version(60 * MINUTE);
    offer_second(&mut boat);
    assert_eq!(boat.has, Some(2));
}

#[test]
fn the_hold_that_began_last_names_the_version_though_the_second_place_missed_it() {
    for (begins_another, expected) in [(false, 2), (true, 1)] {
        let mut boat = Aboard::on(2);
        hold(&mut boat, 60 * MINUTE);
        boat.ruin(2);
        boat.pass_until(obeys, |boat| boat.says() == Some(1));
        if begins_another {
            for length in [Duration::ZERO, 60 * MINUTE] {
                boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, length).unwrap();
            }
        }
        boat.bench.wait(0.0);
        boat.bench.work(&Lane::ALL);
        for _ in 0..2 {
            boat = restart_held(boat);
            let entries = vec![Kept::HeldOn(TrackName::DEFAULT, Version(2), BoatId(1))];
            boat.bench
                .node
                .handle_remembered(boat.bench.now, Remembered { entries, ..Remembered::default() });
            offer_second(&mut boat);
            assert_eq!(boat.has, Some(expected));
        }
        hold(&mut boat, Duration::ZERO);
        boat.pass_until(obeys, |boat| boat.has == Some(2));
    }
}

/// The second hold's lease is all that reaches a disk.
#[test]
fn or_though_both_places_missed_it() {
    let mut boat = Aboard::on(2);
    hold(&mut boat, 60 * MINUTE);
    boat.ruin(2);
    boat.pass_until(obeys, |boat| boat.says() == Some(1));
    for length in [Duration::ZERO, 60 * MINUTE] {
        boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, length).unwrap();
    }
    boat = restart_held(boat);
    let entries = vec![Kept::HeldOn(TrackName::DEFAULT, Version(2), BoatId(1))];
    boat.bench.node.handle_remembered(boat.bench.now, Remembered { entries, ..Remembered::default() });
    offer_second(&mut boat);
    assert!(boat.has == Some(1), "it left the version that it was held on");
}

#[test]
fn the_lease_alone_brings_it_back_to_a_version_that_it_has_lost() {
    let mut boat = Aboard::on(2);
    hold(&mut boat, 60 * MINUTE);
    boat.ruin(2);
    boat.pass_until(obeys, |boat| boat.says() == Some(1));
    boat = restart_held(boat);
    offer_second(&mut boat);
    assert_eq!(boat.has, Some(2));
}

#[test]
fn a_revert_past_a_corrupt_fallback_ends_on_that_once_it_is_repaired() {
    let mut boat = Aboard::on(3);
    hold(&mut boat, 60 * MINUTE);
    boat.ruin(2);
    boat.roll_back(3);
    boat.pass(60, obeys);
    assert_eq!(boat.has, Some(1));
    offer_second(&mut boat);
    assert_eq!(boat.has, Some(2));
}

#[test]
fn the_rollback_of_an_old_version_does_not_move_a_boat_that_is_held_on_its_fallback() {
    let mut boat = Aboard::on(4);
    boat.ruin(4);
    boat.pass_until(obeys, |boat| boat.says() == Some(3));
    hold(&mut boat, 60 * MINUTE);
    for _ in 0..120 {
        for part in [Part::Delta, Part::Index, Part::Model] {
            boat.bench.hear_part(&boat.version(4), part);
        }
        boat.pass(1, obeys);
    }
    boat = restart_held(boat);
    boat.roll_back(2);
    boat.pass(120, obeys);
    assert_eq!(boat.has, Some(3));
    hold(&mut boat, Duration::ZERO);
    boat.pass_until(obeys, |boat| boat.has == Some(4));
}

/// The folder is from a time when the boat ran version 3. The lease is from later, when it had fallen to version 2.
fn with_an_old_folder(left: Duration) -> Aboard {
    let mut boat = Aboard::on(3).restart();
    boat.bench.node.resume_hold(TrackName::DEFAULT, CrewsHold { left, began_on: Some(Version(2)) });
    boat.pass(60, obeys);
    boat
}

#[test]
fn an_old_folder_that_comes_back_moves_no_held_boat() {
    let mut boat = restart_held(with_an_old_folder(60 * MINUTE));
    boat.pass(60, obeys);
    assert_eq!(boat.loads(), [2, 2]);
    hold(&mut boat, Duration::ZERO);
    boat.pass_until(obeys, |boat| boat.has == Some(3));
}

#[test]
fn but_a_lease_whose_end_was_not_saved_sends_no_boat_back() {
    assert_eq!(with_an_old_folder(Duration::from_secs(2)).loads(), [3]);
}
