//! A boat hears one station, and nobody hears it. That station's hellos must bring it every rollback.

use std::time::Duration;

use crate::bench::{Bench, FLEET, fleet::Published, publish};
use crate::office::{Office, boat_key};
use driftnet_node::{Event, Hook, RadioKind, transfer::tdma, wire::*};
use driftnet_release::*;
use driftnet_store::{CURRENT, Kept, Lane, Remembered};

const ROLLBACKS: u32 = 40;

/// The boat has built version 2, which is staged, and waits for a hold to end.
fn ready() -> (Bench, Published) {
    let (mut boat, second) = (Bench::new(), publish(2, &FLEET.factory));
    boat.node.hold(boat.now, TrackName::DEFAULT, Duration::from_secs(3600)).unwrap();
    boat.deliver(&second);
    boat.pass(60);
    (boat, second)
}

fn ever_runs(boat: &mut Bench, version: &Published) -> bool {
    boat.node.hold(boat.now, TrackName::DEFAULT, Duration::ZERO).unwrap();
    (0..400).any(|_| {
        boat.pass(1);
        boat.runs(version)
    })
}

fn running() -> (Bench, Published) {
    let (mut boat, second) = ready();
    assert!(ever_runs(&mut boat, &second));
    (boat, second)
}

fn rollback(version: u32) -> Verified<Record> {
    let rollback = Rollback { track: TrackName::DEFAULT, version: Version(version), epoch: Epoch::FIRST };
    rollback.sign(&FLEET.rollout_key, &FLEET.trust).unwrap()
}

/// Every other version from 2 on is rolled back, long ago, and a later one has gone to all.
fn knowing(mut station: Bench) -> Bench {
    let later =
        FLEET.sign(&Manifest { version: Version(99), ..(*publish(2, &FLEET.factory).release).clone() });
    station.hear(&later.1);
    station.hear(&FLEET.stage(&later.0, 100.0));
    (1..=ROLLBACKS).for_each(|number| station.hear(&rollback(2 * number)));
    station.pass(60);
    station
}

/// The next frames with its regular hello, while it has so many neighbours that agree.
fn hellos(
    mut station: Bench,
    neighbours: u16,
    count: u32,
    meanwhile: impl Fn(&mut Bench),
) -> Vec<Vec<Message>> {
    let mut hellos = Vec::new();
    for second in 0..60 + 200 * count {
        let hello = Body::Messages(vec![Message::Hello(station.node.ledger().digest())]);
        let greeters = (0..neighbours).filter(|it| neighbours < 100 || u32::from(*it) % 20 == second % 20);
        greeters.for_each(|it| station.receive(BoatId(2 + it), hello.clone()));
        meanwhile(&mut station);
        (0..4).for_each(|_| station.wait(0.25));
        for datagram in std::mem::take(&mut station.sent) {
            if let Body::Messages(said) = Frame::open(station.node.keyring(), &datagram).unwrap().body
                && said.iter().any(|message| matches!(message, Message::GradientAdvert(_)))
                && second > 60
            {
                hellos.push(said);
            }
        }
        if hellos.len() >= count as usize {
            return hellos;
        }
    }
    panic!("it says no hello");
}

/// A boat that runs the oldest of those versions must revert, and end up with every rollback.
#[track_caller]
fn assert_they_bring_all(hellos: &[Vec<Message>]) {
    let (mut boat, second) = running();
    for hello in hellos {
        boat.receive_as_it_is(BoatId(3), Body::Messages(hello.clone()));
        boat.pass(1);
    }
    let lacks = |number: &u32| boat.node.ledger().record(rollback(2 * number).id.into()).is_none();
    assert_eq!(Vec::from_iter((1..=ROLLBACKS).filter(lacks)), [0_u32; 0]);
    assert!(boat.runs(&FLEET.factory) && boat.events.contains(&Event::HeardRollback { version: Version(2) }));
    assert!(!ever_runs(&mut boat.restart(), &second));
}

fn with_the_newest(hellos: &[Vec<Message>]) -> usize {
    let newest = Message::Piece(Piece::of(&rollback(2 * ROLLBACKS), FLEET.trust.fleet(), 0));
    hellos.iter().filter(|hello| hello.contains(&newest)).count()
}

#[test]
fn from_a_lone_station_in_five_hellos() {
    let hellos = hellos(knowing(Bench::on(RadioKind::Channel)), 0, 5, |_| {});
    assert_eq!(with_the_newest(&hellos), 5);
    assert_they_bring_all(&hellos);
}

#[test]
fn from_a_crowd_with_a_cap_or_without_and_every_hello_has_the_newest() {
    for (share, neighbours) in [(1.0, 30), (1.0, 900), (0.5, 30)] {
        let hellos =
            hellos(knowing(Bench::capped(RadioKind::Channel, share)), neighbours, 3 * ROLLBACKS, |_| {});
        assert_eq!(with_the_newest(&hellos), hellos.len(), "with {neighbours} neighbours");
        assert_they_bring_all(&hellos);
    }
}

#[test]
fn from_a_pair_that_agrees_or_a_crowd_that_strains_a_cap_though_only_every_third_hello_has_any() {
    for (share, neighbours) in [(1.0, 1), (0.5, 900)] {
        let hellos =
            hellos(knowing(Bench::capped(RadioKind::Channel, share)), neighbours, 3 * ROLLBACKS, |_| {});
        assert_eq!(with_the_newest(&hellos), ROLLBACKS as usize, "with {neighbours} neighbours");
        assert_they_bring_all(&hellos);
    }
}

#[test]
fn from_a_station_in_a_schedule() {
    let (mut station, moving) = (knowing(Bench::on(RadioKind::Channel)), publish(17, &FLEET.factory));
    station.deliver(&moving);
    // A hello that is still waiting for a beacon gives way to the next, so the older rollbacks need several rounds.
    let hellos = hellos(station, 5, 20 * ROLLBACKS, |station| station.hear_beacons(&moving, Fraction::ONE));
    let is_beacon = |it: &Message| matches!(it.decode(), Some(tdma::Message::Beacon(_)));
    assert!(hellos.iter().all(|hello| hello.iter().any(is_beacon)));
    assert_eq!(with_the_newest(&hellos), hellos.len());
    assert_they_bring_all(&hellos);
}

#[test]
fn from_one_that_has_restarted_since() {
    assert_they_bring_all(&hellos(knowing(Bench::new()).restart(), 1, 3 * ROLLBACKS, |_| {}));
}

/// The station has heard the summary that shore signs of its rollbacks.
fn summed_up(mut station: Bench) -> Bench {
    let summary =
        station.node.ledger().summary_due().unwrap().sign(&FLEET.rollout_key, &FLEET.trust).unwrap();
    station.receive(BoatId(2), Body::Messages(vec![Message::Summary(summary)]));
    station.pass(1);
    station
}

#[track_caller]
fn assert_each_is_enough(hellos: Vec<Vec<Message>>) {
    for hello in hellos {
        for (mut boat, second) in [ready(), running()] {
            boat.receive_as_it_is(BoatId(3), Body::Messages(hello.clone()));
            boat.pass(3);
            assert!(
                boat.runs(&FLEET.factory)
                    && boat.events.contains(&Event::HeardRollback { version: Version(2) })
            );
            assert!(!ever_runs(&mut boat, &second) && !ever_runs(&mut boat.restart(), &second));
        }
    }
}

#[test]
fn any_one_hello_proves_the_oldest_from_a_lone_station_a_pair_or_a_crowd() {
    for (share, neighbours) in [(1.0, 0), (1.0, 1), (1.0, 30), (1.0, 900), (0.5, 30)] {
        let station = summed_up(knowing(Bench::capped(RadioKind::Channel, share)));
        assert_each_is_enough(hellos(station, neighbours, 6, |_| {}));
    }
}

#[test]
fn or_from_a_station_that_is_in_a_schedule_or_has_restarted() {
    let (mut station, moving) =
        (summed_up(knowing(Bench::on(RadioKind::Channel))), publish(17, &FLEET.factory));
    station.deliver(&moving);
    assert_each_is_enough(hellos(station, 5, 6, |station| station.hear_beacons(&moving, Fraction::ONE)));
    assert_each_is_enough(hellos(summed_up(knowing(Bench::new())).restart(), 1, 6, |_| {}));
}

#[test]
fn or_from_one_whose_other_tracks_have_rollbacks_too() {
    let mut station = summed_up(knowing(Bench::new()));
    let label: Label = "gpu".parse().unwrap();
    let others = Selection { only: [label.clone()].into(), ..Selection::default() };
    station
        .hear(&Subject::Label { label, boats: BitSet::default() }.sign(&FLEET.root, &FLEET.trust).unwrap());
    for track in ["sorter", "porter"].map(|name| name.parse().unwrap()) {
        let factory = FLEET.factory.release.model;
        let founding = Founding { track, boats: others.clone(), key: None, factory, delta: None };
        station.hear(&Subject::Track(founding).sign(&FLEET.root, station.node.ledgers().trust()).unwrap());
        station.pass(1);
        let trust = station.node.ledgers().trust().clone();
        let rollback = Rollback { track, version: Version(2), epoch: Epoch::FIRST };
        station.hear(&rollback.sign(&FLEET.rollout_key, &trust).unwrap());
        station.pass(1);
        let summary = station.node.ledger_of(track).summary_due().unwrap().sign(&FLEET.rollout_key, &trust);
        station.receive(BoatId(2), Body::Messages(vec![Message::Summary(summary.unwrap())]));
        assert!(station.node.ledger_of(track).summary().is_some());
    }
    assert_each_is_enough(hellos(station, 1, 6, |_| {}));
}

#[test]
fn a_summary_counts_and_spreads_only_from_the_rollout_key_and_for_its_own_track() {
    let of = |track| Summary::new(track, (Epoch::FIRST, 1), [Version(2)].into_iter());
    let (mut boat, second) = running();
    let sorter = "sorter".parse().unwrap();
    for (track, key, reverts) in [
        (TrackName::DEFAULT, &Secret::from_seed([66; 32]), false),
        (sorter, &FLEET.rollout_key, false),
        (TrackName::DEFAULT, &FLEET.rollout_key, true),
    ] {
        boat.receive(
            BoatId(3),
            Body::Messages(vec![Message::Summary(of(track).sign(key, &FLEET.trust).unwrap())]),
        );
        boat.pass(3);
        assert_eq!((boat.runs(&second), boat.node.ledger().summary().is_some()), (!reverts, reverts));
    }
    let signed = of(sorter).sign(&FLEET.rollout_key, &FLEET.trust).unwrap();
    assert_eq!(Summary::verify(&signed, &FLEET.trust).unwrap().track(), sorter);
}

#[test]
fn a_boat_that_has_only_a_summary_passes_it_on_even_after_a_restart() {
    for restarts in [false, true] {
        let (mut boat, _) = running();
        let summary = Summary::new(TrackName::DEFAULT, (Epoch::FIRST, 1), [Version(2)].into_iter());
        let signed = summary.sign(&FLEET.rollout_key, &FLEET.trust).unwrap();
        boat.receive(BoatId(3), Body::Messages(vec![Message::Summary(signed)]));
        boat.pass(30);
        assert_each_is_enough(hellos(if restarts { boat.restart() } else { boat }, 1, 6, |_| {}));
    }
}

#[test]
fn a_hello_ends_a_move_that_is_under_way() {
    let (mut boat, second) = ready();
    boat.node.hold(boat.now, TrackName::DEFAULT, Duration::ZERO).unwrap();
    boat.wait(1.0);
    boat.work(&Lane::ALL);
    assert_eq!(boat.call.as_ref().map(|call| call.hook), Some(Hook::Check));
    let mut station = Bench::new();
    station.hear(&rollback(2));
    boat.receive(BoatId(3), Body::Messages(hellos(station, 30, 1, |_| {}).remove(0)));
    assert!(!ever_runs(&mut boat, &second));
}

fn office_with(second: &Published) -> Office {
    let mut office = Office { records: second.records.clone(), ..Office::new() };
    office.stage(second);
    office
}

/// The roll call is of 900 boats, and takes some thirty frames. A fifth of all frames are lost.
#[test]
fn though_it_has_missed_the_rotation_to_the_key_that_signed_the_rollback() {
    let ((mut boat, second), mut station) = (running(), Bench::new());
    let mut office = office_with(&second);
    let member = |id| Member { id: BoatId(id), name: String::new(), key: boat_key(1).public() };
    office.amend(Change::roll_call(&Roster { boats: (1..=900).map(member).collect() }, boat_key(0).public()));
    office.rotate();
    office.rollback(&second);
    office.records.iter().for_each(|record| station.hear(record));
    station.pass(60);
    station.sent.clear();
    let mut dice = fastrand::Rng::with_seed(1);
    for _ in 0..3600 {
        station.wait(1.0);
        for datagram in station.sent.drain(..).filter(|_| dice.u8(..5) > 0) {
            boat.receive(BoatId(3), Frame::open(station.node.keyring(), &datagram).unwrap().body);
        }
        boat.pass(1);
    }
    assert!(boat.runs(&FLEET.factory));
}

#[test]
fn no_rotation_undoes_what_it_has_learnt() {
    for (export_has_it, was_rotated_before, is_mid_revert) in
        [(true, false, false), (false, false, false), (true, true, false), (true, false, true)]
    {
        let (mut boat, second) = running();
        let mut office = office_with(&second);
        if was_rotated_before {
            boat.hear(&office.rotate());
        }
        boat.hear(&if export_has_it { office.rollback(&second) } else { rollback(2) });
        boat.work(&Lane::ALL);
        assert!(boat.call.is_some() && boat.holds(CURRENT, &FLEET.factory), "it is loading its fallback");
        boat.pass(if is_mid_revert { 0 } else { 30 });
        boat.hear(&office.rotate());
        assert!(!ever_runs(&mut boat, &second) && !ever_runs(&mut boat.restart(), &second));
    }
}

#[test]
fn and_a_rotation_keeps_the_stages_of_a_release_that_is_rolled_back() {
    let second = publish(2, &FLEET.factory);
    let mut office = office_with(&second);
    office.rollback(&second);
    office.rotate();
    assert_eq!(office.ledger().staged_percent(&second.release), 100.0);
}

/// The boat's second place answers late, with a summary that version 0.1.0 left there.
fn remember(boat: &mut Bench, summary: &[u8]) {
    let entries = vec![Kept::Summary(summary.to_vec().into())];
    boat.node.handle_remembered(boat.now, Remembered { entries, ..Remembered::default() });
    boat.pass(30);
}

#[test]
fn a_stored_summary_forbids_its_versions_even_after_a_rotation() {
    let ((mut boat, second), summary) = (running(), crate::bench::fleet::stored_summary());
    let mut forged = summary.clone();
    *forged.last_mut().unwrap() ^= 1;
    remember(&mut boat, &forged);
    assert!(boat.runs(&second));
    remember(&mut boat, &summary);
    assert!(boat.runs(&FLEET.factory));
    let is_rolled_back =
        |version| boat.node.ledger().is_rolled_back(&publish(version, &FLEET.factory).release);
    assert_eq!(Vec::from_iter((2..9).filter(|&version| is_rolled_back(version))), [2, 5, 6]);

    let mut office = office_with(&second);
    boat.hear(&office.rotate());
    assert!(boat.node.ledger().is_rolled_back(&second.release));
    let fifth = office.release_to(&mut boat, 5);
    assert!(boat.runs(&fifth), "a thief's summary must not reach past the rotation");
}

#[test]
fn no_rotation_undoes_a_rollback_that_it_has_only_from_a_summary() {
    let (mut boat, second) = running();
    let summary = Summary::new(TrackName::DEFAULT, (Epoch::FIRST, 1), [Version(2)].into_iter());
    let signed = summary.sign(&FLEET.rollout_key, &FLEET.trust).unwrap();
    boat.receive(BoatId(3), Body::Messages(vec![Message::Summary(signed)]));
    boat.pass(30);
    boat.hear(&office_with(&second).rotate());
    for _ in 0..2 {
        boat.pass(30);
        boat.hear_part(&second, Part::Delta);
        assert!(!ever_runs(&mut boat, &second) && boat.node.ledger().is_rolled_back(&second.release));
        boat = boat.restart();
    }
}
