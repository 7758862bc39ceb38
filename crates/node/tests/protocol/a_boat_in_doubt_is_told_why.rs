//! A boat hears a station that has a rollback, and that cannot hear it. It must not activate that version.

use std::time::Duration;

use crate::bench::{Bench, FLEET, fleet::Published, publish};
use crate::office::Office;
use driftnet_node::{Hook, wire::*};
use driftnet_release::{BoatId, Epoch, Record, Rollback, TrackName, Verified, Version};
use driftnet_store::{CURRENT, Lane};

/// The boat has built version 2, which is staged, and waits for a hold to end.
fn ready() -> (Bench, Published) {
    let (mut boat, second) = (Bench::new(), publish(2, &FLEET.factory));
    boat.node.hold(boat.now, TrackName::DEFAULT, Duration::from_secs(3600)).unwrap();
    boat.deliver(&second);
    boat.pass(60);
    (boat, second)
}

fn begin_check(boat: &mut Bench) {
    boat.node.hold(boat.now, TrackName::DEFAULT, Duration::ZERO).unwrap();
    boat.wait(1.0);
    boat.work(&Lane::ALL);
    assert_eq!(boat.call.as_ref().map(|call| call.hook), Some(Hook::Check));
}

/// Passes on the station's regular hellos for this long, but for every other one. Returns whether the boat ever left the
/// factory version, since it reverts once it hears the rollback.
fn listen(boat: &mut Bench, station: &mut Bench, seconds: u32) -> bool {
    let (mut is_lost, mut went_ahead) = (true, false);
    for _ in 0..seconds {
        station.wait(1.0);
        let said = station.take_said();
        if said.iter().any(|message| matches!(message, Message::GradientAdvert(_))) {
            is_lost = !is_lost;
            if !is_lost {
                boat.receive(BoatId(3), Body::Messages(said));
            }
        }
        boat.pass(1);
        went_ahead |= !boat.runs(&FLEET.factory);
    }
    went_ahead
}

#[test]
fn the_hello_that_raises_a_doubt_brings_the_rollback_though_it_is_not_the_newest() {
    let ((mut boat, second), mut station) = (ready(), Bench::new());
    for version in [&second, &publish(3, &second)] {
        station.hear(&FLEET.rollback(&version.release));
    }
    station.pass(600);
    station.take_said();
    boat.receive(BoatId(3), Body::Messages(vec![Message::Hello(station.node.ledger().digest())]));
    boat.node.hold(boat.now, TrackName::DEFAULT, Duration::ZERO).unwrap();
    listen(&mut boat, &mut station, 10);
    assert!(boat.node.ledger().is_rolled_back(&second.release) && boat.runs(&FLEET.factory));
}

#[test]
fn a_doubt_that_arises_during_check_delays_the_swap_by_twenty_seconds_and_no_more() {
    let (mut boat, second) = ready();
    begin_check(&mut boat);
    boat.wait(100.0);
    let mut waited = 0;
    while !boat.holds(CURRENT, &second) {
        boat.receive(BoatId(3), Body::Messages(vec![Message::Hello(Digest(77))]));
        boat.pass(1);
        waited += 1;
        assert!(waited <= 21);
    }
    assert_eq!(waited, 21);
}

#[test]
fn a_rollback_that_comes_meanwhile_ends_the_move() {
    let (mut boat, second) = ready();
    begin_check(&mut boat);
    boat.receive(BoatId(3), Body::Messages(vec![Message::Hello(Digest(77))]));
    boat.pass(5);
    assert!(boat.runs(&FLEET.factory));
    boat.hear(&FLEET.rollback(&second.release));
    boat.pass(60);
    assert!(boat.runs(&FLEET.factory));
}

/// Whether the boat ever runs version 2, when it loses half the hellos of a station that hears nobody.
fn goes_ahead_beside_a_lone_station(newer_rollbacks: u32) -> bool {
    let ((mut boat, second), mut station) = (ready(), Bench::new());
    station.hear(&FLEET.rollback(&second.release));
    for version in 3..3 + newer_rollbacks {
        station.hear(&rollback(version));
    }
    station.pass(600);
    station.take_said();
    boat.receive(BoatId(3), Body::Messages(vec![Message::Hello(station.node.ledger().digest())]));
    boat.node.hold(boat.now, TrackName::DEFAULT, Duration::ZERO).unwrap();
    listen(&mut boat, &mut station, 900)
}

fn rollback(version: u32) -> Verified<Record> {
    Rollback { track: TrackName::DEFAULT, version: Version(version), epoch: Epoch::FIRST }
        .sign(&FLEET.rollout_key, &FLEET.trust)
        .unwrap()
}

#[test]
fn or_one_that_is_older_than_the_newest_four() {
    assert!(!goes_ahead_beside_a_lone_station(4) && !goes_ahead_beside_a_lone_station(13));
}

#[test]
fn or_one_that_is_older_than_a_frame_holds() {
    for newer_rollbacks in [20, 44, 300] {
        assert!(!goes_ahead_beside_a_lone_station(newer_rollbacks), "it went ahead of {newer_rollbacks}");
    }
}

/// Whether the boat ever runs version 2, though it loses no hello, when the station has a neighbour that agrees.
fn goes_ahead_beside_a_pair(newer_rollbacks: u32) -> bool {
    goes_ahead_beside(Bench::new(), newer_rollbacks)
}

fn goes_ahead_beside(mut station: Bench, newer_rollbacks: u32) -> bool {
    let (mut boat, second) = ready();
    station.hear(&FLEET.rollback(&second.release));
    for version in 3..3 + newer_rollbacks {
        station.hear(&rollback(version));
    }
    station.pass(600);
    let hello = Body::Messages(vec![Message::Hello(station.node.ledger().digest())]);
    station.take_said();
    boat.receive(BoatId(3), hello.clone());
    boat.node.hold(boat.now, TrackName::DEFAULT, Duration::ZERO).unwrap();
    for _ in 0..900 {
        station.receive(BoatId(2), hello.clone());
        station.wait(1.0);
        let said = station.take_said();
        if said.iter().any(|message| matches!(message, Message::GradientAdvert(_))) {
            boat.receive(BoatId(3), Body::Messages(said));
        }
        boat.pass(1);
        if boat.runs(&second) {
            return true;
        }
    }
    false
}

#[test]
fn a_station_whose_neighbour_agrees_still_tells_of_the_newest_rollback() {
    assert!(!goes_ahead_beside_a_pair(0));
}

#[test]
fn and_of_the_one_before_it() {
    assert!(!goes_ahead_beside_a_pair(1), "W1");
}

#[test]
fn and_of_all_since_the_last_rollout_that_a_frame_holds() {
    assert!(!goes_ahead_beside_a_pair(13));
}

#[test]
fn and_of_older_ones_in_turn() {
    for newer_rollbacks in [17, 20, 40] {
        assert!(!goes_ahead_beside_a_pair(newer_rollbacks), "it went ahead of {newer_rollbacks}");
    }
}

fn past_a_later_rollout() -> Bench {
    let mut station = Bench::new();
    station.deliver(&publish(12, &FLEET.factory));
    station
}

#[test]
fn and_of_the_newest_four_once_a_later_version_has_gone_to_all() {
    assert!((0..4).all(|newer_rollbacks| !goes_ahead_beside(past_a_later_rollout(), newer_rollbacks)));
}

#[test]
fn and_of_older_ones_even_then() {
    assert!(!goes_ahead_beside(past_a_later_rollout(), 6), "it went ahead");
}

/// How long a liar holds a boat back, if it tells it of these rollbacks as the version is ready.
fn held_back_s(rollbacks: &[u32]) -> u32 {
    let (mut boat, second) = ready();
    boat.node.hold(boat.now, TrackName::DEFAULT, Duration::ZERO).unwrap();
    let goes_ahead = |_: &u32| {
        boat.receive(BoatId(3), Body::Messages(vec![Message::Hello(Digest(77))]));
        rollbacks.iter().for_each(|&version| boat.hear(&rollback(version)));
        boat.pass(1);
        boat.runs(&second)
    };
    (0..1000).find(goes_ahead).unwrap()
}

#[test]
fn only_a_rollback_that_is_new_to_the_boat_makes_it_wait_longer_and_five_minutes_at_most() {
    assert!(held_back_s(&[3; 9]) <= 21);
    assert!(held_back_s(&[3, 4]) <= 41);
    assert!(held_back_s(&Vec::from_iter(3..40)) <= 301);
}

#[test]
fn a_swap_that_waits_goes_on_waiting_while_those_rollbacks_are_saved() {
    let (mut boat, second) = ready();
    begin_check(&mut boat);
    let doubt = Body::Messages(vec![Message::Hello(Digest(77))]);
    boat.receive(BoatId(3), doubt.clone());
    boat.pass(5);
    (3..9).for_each(|version| boat.hear(&rollback(version)));
    let lanes = Vec::from_iter(Lane::ALL.into_iter().filter(|&lane| lane != Lane::Records));
    for _ in 0..60 {
        boat.receive(BoatId(3), doubt.clone());
        boat.wait(1.0);
        boat.work(&lanes);
    }
    assert!(boat.call.is_none() && !boat.holds(CURRENT, &second));
}

#[test]
fn and_once_they_are_saved_until_its_patience_is_spent() {
    let (mut boat, second) = ready();
    begin_check(&mut boat);
    (3..9).for_each(|version| boat.hear(&rollback(version)));
    let goes_ahead = |_: &u32| {
        boat.receive(BoatId(3), Body::Messages(vec![Message::Hello(Digest(77))]));
        boat.pass(1);
        boat.holds(CURRENT, &second)
    };
    let waited = (0..1000).find(goes_ahead).unwrap();
    assert!((119..=121).contains(&waited), "it went ahead after {waited} s");
}

#[test]
fn a_swap_that_waits_holds_up_no_revert() {
    let (mut boat, second) = ready();
    boat.node.hold(boat.now, TrackName::DEFAULT, Duration::ZERO).unwrap();
    boat.pass(30);
    assert!(boat.runs(&second));
    (4..20).for_each(|version| boat.hear(&rollback(version)));
    boat.node.hold(boat.now, TrackName::DEFAULT, Duration::from_secs(3600)).unwrap();
    boat.deliver(&publish(3, &FLEET.factory));
    boat.pass(5);
    begin_check(&mut boat);
    boat.receive(BoatId(3), Body::Messages(vec![Message::Hello(Digest(77))]));
    boat.pass(5);
    boat.hear(&FLEET.rollback(&second.release));
    boat.pass(2);
    assert!(boat.runs(&FLEET.factory));
}

/// The boat knows of a release under new keys, which is not staged. It is about to run one under the old.
#[test]
fn a_later_release_under_new_keys_takes_none_of_that_patience() {
    let (mut boat, second) = ready();
    let mut office = Office { records: second.records.clone(), ..Office::new() };
    office.stage(&second);
    (3..9).for_each(|version| _ = office.publish(version));
    boat.hear(&office.rotate());
    boat.hear(&office.publish(400).records[0]);
    boat.pass(60);
    boat.receive(BoatId(3), Body::Messages(vec![Message::Hello(Digest(77))]));
    boat.node.hold(boat.now, TrackName::DEFAULT, Duration::ZERO).unwrap();
    (3..9).for_each(|version| boat.hear(&rollback(version)));
    let goes_ahead = |_: &u32| {
        boat.receive(BoatId(3), Body::Messages(vec![Message::Hello(Digest(77))]));
        boat.pass(1);
        boat.holds(CURRENT, &second)
    };
    let waited = (0..1000).find(goes_ahead).unwrap();
    assert!((119..=125).contains(&waited), "it went ahead after {waited} s");
}
