//! A boat has version 2 ready, and nobody hears it. Shore's summary, in any hello, must keep it from that version.

use std::{collections::BTreeSet, fs, time::Duration};

use crate::bench::{Bench, FLEET, fleet::Published, publish};
use crate::office::Office;
use bytes::Bytes;
use driftnet_node::{Event, Hook, RadioKind, transfer::tdma, wire::*};
use driftnet_release::*;
use driftnet_store::{CURRENT, Lane, RECORDS};

/// It has built version 2, which is staged, and waits for a hold to end.
fn ready() -> (Bench, Published) {
    let (mut boat, second) = (Bench::new(), publish(2, &FLEET.factory));
    boat.node.hold(boat.now, Duration::from_secs(3600)).unwrap();
    boat.deliver(&second);
    boat.pass(60);
    (boat, second)
}

fn ever_runs(boat: &mut Bench, version: &Published) -> bool {
    boat.node.hold(boat.now, Duration::ZERO).unwrap();
    (0..400).any(|_| {
        boat.pass(1);
        boat.runs(version)
    })
}

fn summary(rollbacks: u32, versions: &[u32], key: &Secret<role::Rollout>) -> Bytes {
    let versions = versions.iter().copied().map(Version).collect();
    Summary::new(Edition { epoch: Epoch::FIRST, rollbacks }, &versions).sign(key, &FLEET.trust)
}

fn tell(station: &mut Bench, summary: Bytes) {
    station.receive(BoatId(3), Body::Messages(vec![Message::Summary(summary)]));
}

/// Version 2 and every other one up to 300 are rolled back, and a later one has gone to all.
fn knowing(mut station: Bench) -> Bench {
    station.deliver(&publish(15, &FLEET.factory));
    for version in (2..=300).step_by(2).map(Version) {
        let rollback = Rollback { version, epoch: Epoch::FIRST };
        station.hear(&rollback.sign(&FLEET.rollout_key, &FLEET.trust).unwrap());
    }
    let signed = station.node.ledger().summary_due().unwrap().sign(&FLEET.rollout_key, &FLEET.trust);
    tell(&mut station, signed);
    station.pass(60);
    station
}

/// The next six frames with its regular hello, while it has so many neighbours that agree.
fn hellos(mut station: Bench, neighbours: u16, meanwhile: impl Fn(&mut Bench)) -> Vec<Vec<Message>> {
    let mut hellos = Vec::new();
    for second in 0..2000 {
        let hello = Body::Messages(vec![Message::Hello(station.node.ledger().digest())]);
        (0..neighbours).for_each(|it| station.receive(BoatId(2 + it), hello.clone()));
        meanwhile(&mut station);
        (0..20).for_each(|_| station.wait(0.05));
        for datagram in std::mem::take(&mut station.sent) {
            if let Body::Messages(said) = Frame::open(station.node.keyring(), &datagram).unwrap().body
                && said.iter().any(|message| matches!(message, Message::GradientAdvert(_)))
                && second > 60
            {
                hellos.push(said);
            }
        }
        if hellos.len() >= 6 {
            return hellos;
        }
    }
    panic!("it says no hello");
}

fn misled_by(hellos: &[Vec<Message>]) -> usize {
    let misleads = |hello: &&Vec<Message>| {
        let (mut boat, second) = ready();
        boat.receive(BoatId(3), Body::Messages(hello.to_vec()));
        ever_runs(&mut boat, &second)
    };
    hellos.iter().filter(misleads).count()
}

#[test]
fn from_a_lone_station_a_pair_or_a_crowd() {
    for neighbours in [0, 1, 30, 900] {
        let hellos = hellos(knowing(Bench::on(RadioKind::Channel)), neighbours, |_| {});
        assert_eq!(misled_by(&hellos), 0, "with {neighbours} neighbours");
    }
}

#[test]
fn from_a_station_in_a_schedule() {
    let (mut station, moving) = (knowing(Bench::on(RadioKind::Channel)), publish(17, &FLEET.factory));
    station.deliver(&moving);
    let hellos = hellos(station, 3, |station| station.hear_beacons(&moving, Fraction::ONE));
    let is_beacon = |it: &Message| matches!(it.decode(), Some(tdma::Message::Beacon(_)));
    assert!(hellos.iter().all(|hello| hello.iter().any(is_beacon)));
    assert_eq!(misled_by(&hellos), 0);
}

#[test]
fn from_one_that_has_restarted_since() {
    assert_eq!(misled_by(&hellos(knowing(Bench::new()).restart(), 1, |_| {})), 0);
}

#[test]
fn under_a_cap_too_but_only_every_third_from_a_crowd_that_strains_it() {
    let capped = || knowing(Bench::capped(RadioKind::Channel, 0.5));
    assert_eq!(misled_by(&hellos(capped(), 30, |_| {})), 0);
    assert_eq!(misled_by(&hellos(capped(), 900, |_| {})), 4);
}

#[test]
fn it_ends_a_move_that_is_under_way() {
    let (mut boat, second) = ready();
    boat.node.hold(boat.now, Duration::ZERO).unwrap();
    boat.wait(1.0);
    boat.work(&Lane::ALL);
    assert_eq!(boat.call.as_ref().map(|call| call.hook), Some(Hook::Check));
    tell(&mut boat, summary(1, &[2], &FLEET.rollout_key));
    assert!(!ever_runs(&mut boat, &second));
}

#[test]
fn neither_a_restart_nor_a_replay_of_an_earlier_one_undoes_it() {
    let (mut boat, second) = ready();
    tell(&mut boat, summary(2, &[2, 3], &FLEET.rollout_key));
    boat.pass(2);
    let mut boat = boat.restart();
    tell(&mut boat, summary(1, &[3], &FLEET.rollout_key));
    assert!(!ever_runs(&mut boat, &second));
}

#[test]
fn nor_does_forgetting_old_releases() {
    let ((mut boat, second), mut office) = (ready(), Office::new());
    for (rollbacks, versions) in [(0, &[300][..]), (2, &[2, 300])] {
        tell(&mut boat, summary(rollbacks, versions, &FLEET.rollout_key));
        boat.pass(2);
    }
    (3..90).for_each(|version| boat.hear(&office.publish(version).records[0]));
    boat.pass(10);
    assert!(boat.node.ledger().release(Version(3)).is_none());
    assert!(!ever_runs(&mut boat, &second) && !ever_runs(&mut boat.restart(), &second));
}

#[test]
fn it_holds_no_other_version_back_and_a_forged_one_holds_none() {
    let (mut boat, second) = ready();
    tell(&mut boat, summary(2, &[3, 4], &FLEET.rollout_key));
    tell(&mut boat, summary(9, &[2], &Secret::from_seed([77; 32])));
    boat.node.hold(boat.now, Duration::ZERO).unwrap();
    boat.pass(2);
    assert!(boat.runs(&second));
}

#[test]
fn a_thiefs_fill_no_log_and_end_with_the_rotation() {
    let (mut boat, second) = ready();
    let log =
        |boat: &Bench| fs::read(boat.path(RECORDS[0])).unwrap().into_iter().filter(|&it| it != 0).count();
    let before = log(&boat);
    for edition in 0..300 {
        tell(&mut boat, summary(u32::MAX - 300 + edition, &[2], &FLEET.rollout_key));
        boat.pass(1);
    }
    assert!(log(&boat) - before < 300);
    let mut office = Office { records: second.records.clone(), ..Office::new() };
    office.stage(&second);
    boat.hear(&office.rotate());
    tell(&mut boat, summary(u32::MAX, &[2], &FLEET.rollout_key));
    assert!(ever_runs(&mut boat, &second));

    let honest = summary(1, &[3], &office.keys.rollout_key);
    tell(&mut boat, honest.clone());
    boat.pass(2);
    assert_eq!(boat.restart().node.ledger().summary().map(|(_, bytes)| bytes), Some(&honest));
}

#[test]
fn a_summary_names_its_versions_and_no_others_and_drops_the_oldest_for_room() {
    let release =
        |version| FLEET.sign(&Manifest { version, ..(*publish(2, &FLEET.factory).release).clone() }).0;
    let releases = Vec::from_iter((2..40).chain([u32::MAX - 1, u32::MAX]).map(Version).map(release));
    let (mut dice, edition) = (fastrand::Rng::with_seed(1), Edition { epoch: Epoch::FIRST, rollbacks: 1 });
    for _ in 0..200 {
        let versions: BTreeSet<_> = releases.iter().map(|it| it.version).filter(|_| dice.bool()).collect();
        let summary = Summary::new(edition, &versions);
        assert!(releases.iter().all(|it| summary.names(it) == versions.contains(&it.version)));
    }
    let long = Summary::new(edition, &(2..2000).step_by(2).map(Version).collect());
    assert!(Summary::verify(&long.sign(&FLEET.rollout_key, &FLEET.trust), &FLEET.trust).is_ok());
    assert!(long.names(&release(Version(2000 - 2 * 160))) && !long.names(&releases[0]));
}

#[test]
fn nor_does_it_fall_back_to_a_version_that_the_summary_names() {
    let (mut boat, second) = ready();
    assert!(ever_runs(&mut boat, &second));
    let third = publish(3, &second);
    boat.deliver(&third);
    assert!(ever_runs(&mut boat, &third));
    // Only a thief would name the factory version.
    tell(&mut boat, summary(2, &[1, 2, 3], &FLEET.rollout_key));
    boat.pass(2);
    boat.hear(&FLEET.rollback(&third.release));
    assert!(!ever_runs(&mut boat, &second), "V19: it fell back to a version that it knew to be rolled back");
    assert!(boat.runs(&FLEET.factory) && !ever_runs(&mut boat.restart(), &second));
}

/// `driftnet rollback` signs from what the station gives it. A boat forgets the manifests of old versions.
#[test]
fn a_rollback_by_hand_outranks_the_summary_that_an_old_fleet_holds() {
    let (mut boat, mut office) = (Bench::new(), Office::new());
    for version in 2..=80 {
        let release = office.publish(version);
        boat.hear(&release.records[0]);
        (version < 5).then(|| boat.hear(&office.rollback(&release)));
        boat.pass(1);
    }
    boat.pass(600);
    let shores = office.ledger().summary_due().unwrap().sign(&FLEET.rollout_key, &FLEET.trust);
    tell(&mut boat, shores.clone());
    boat.hear(&FLEET.rollback(boat.node.ledger().newest_live()));
    let given =
        driftnet_node::Ledger::with_records(FLEET.trust.clone(), boat.node.ledger().to_sum_up().cloned());
    tell(&mut boat, given.summary_due().unwrap().sign(&FLEET.rollout_key, &FLEET.trust));
    assert!(boat.node.ledger().summary().unwrap().1 != &shores, "V20: the new summary was ignored");
}

fn running() -> (Bench, Published) {
    let (mut boat, second) = ready();
    assert!(ever_runs(&mut boat, &second));
    (boat, second)
}

#[test]
fn a_boat_that_already_runs_the_version_reverts() {
    for hello in hellos(knowing(Bench::new()), 1, |_| {}) {
        let (mut boat, second) = running();
        boat.receive(BoatId(3), Body::Messages(hello));
        boat.pass(2);
        assert!(boat.runs(&FLEET.factory), "A13: it runs a version that it knows to be rolled back");
        assert!(boat.events.contains(&Event::HeardRollback { version: Version(2) }));
        assert!(!ever_runs(&mut boat.restart(), &second));
    }
}

#[test]
fn though_it_is_killed_at_once_and_its_records_never_caught_up_with_the_summary_before() {
    let (mut boat, second) = running();
    tell(&mut boat, summary(5, &[7], &FLEET.rollout_key));
    boat.pass(2);
    tell(&mut boat, summary(6, &[2, 7], &FLEET.rollout_key));
    boat.wait(0.0);
    boat.work(&[Lane::Records]);
    assert_eq!(boat.recover().unwrap(), Version::FACTORY);
    let mut boat = boat.restart_alone();
    assert!(boat.events.contains(&Event::HeardRollback { version: Version(2) }));
    assert!(!ever_runs(&mut boat, &second) && boat.runs(&FLEET.factory));
}

/// Shore and an island each have rollbacks that the other has not heard of.
#[test]
fn it_heeds_two_summaries_of_which_neither_has_the_others_versions() {
    for is_reversed in [false, true] {
        let ((mut boat, second), third) = (running(), publish(3, &FLEET.factory));
        boat.deliver(&third);
        let mut both = [summary(1, &[2], &FLEET.rollout_key), summary(2, &[3, 4], &FLEET.rollout_key)];
        both.rotate_left(is_reversed.into());
        for summary in both {
            tell(&mut boat, summary);
            boat.pass(5);
        }
        for _ in 0..2 {
            assert!(!ever_runs(&mut boat, &second) && boat.runs(&FLEET.factory), "V32");
            boat = boat.restart();
        }
    }
}

#[test]
fn no_key_but_the_one_in_force_starts_a_revert_and_a_rotation_undoes_a_thiefs() {
    let (mut boat, second) = running();
    tell(&mut boat, summary(9, &[2], &Secret::from_seed([77; 32])));
    boat.pass(30);
    assert!(boat.runs(&second));
    tell(&mut boat, summary(9, &[2], &FLEET.rollout_key));
    boat.pass(30);
    assert!(boat.runs(&FLEET.factory));

    let mut office = Office { records: second.records.clone(), ..Office::new() };
    office.stage(&second);
    boat.hear(&office.rotate());
    assert!(ever_runs(&mut boat, &second));
    (9..11).for_each(|edition| tell(&mut boat, summary(edition, &[2], &FLEET.rollout_key)));
    boat.pass(30);
    assert!(boat.runs(&second) && ever_runs(&mut boat.restart(), &second));
}

/// The boat knows of the rollback only by the summary, and then hears a rotation. Returns whether it runs the version again.
fn goes_back_after_a_rotation(export_has_the_rollback: bool) -> bool {
    let (mut boat, second) = running();
    tell(&mut boat, summary(1, &[2], &FLEET.rollout_key));
    boat.pass(30);
    let mut office = Office { records: second.records.clone(), ..Office::new() };
    office.stage(&second);
    export_has_the_rollback.then(|| office.rollback(&second));
    boat.hear(&office.rotate());
    ever_runs(&mut boat, &second) || ever_runs(&mut boat.restart(), &second)
}

#[test]
fn nor_does_it_go_back_between_a_rotation_and_the_new_keys_summary() {
    assert!(!goes_back_after_a_rotation(true), "A13: it ran a rolled-back version");
}

/// A known bug, and the price of that.
#[test]
#[should_panic(expected = "Z40")]
fn the_rotation_keeps_the_stage_that_was_in_its_export_all_the_same() {
    let second = publish(2, &FLEET.factory);
    let mut office = Office { records: second.records.clone(), ..Office::new() };
    office.stage(&second);
    office.rollback(&second);
    let staged = office.ledger().staged_percent(&second.release);
    assert!(staged > 0.0);
    office.rotate();
    assert_eq!(office.ledger().staged_percent(&second.release), staged, "Z40: a confirmed stage is gone");
}

/// A known bug. The boat hears just what it would of a thief's summary, which the rotation must end.
#[test]
#[should_panic(expected = "A13")]
fn even_if_the_rotation_was_made_without_the_rollback() {
    assert!(!goes_back_after_a_rotation(false), "A13: it ran a rolled-back version");
}

/// A known bug. A rotation speaks only of the epoch that it closes, so the stage that the one before it kept still stands.
#[test]
#[should_panic(expected = "A13")]
fn or_the_version_was_staged_before_an_earlier_rotation() {
    let (mut boat, second) = running();
    let mut office = Office { records: second.records.clone(), ..Office::new() };
    office.stage(&second);
    boat.hear(&office.rotate());
    boat.pass(30);
    assert!(boat.runs(&second));
    office.rollback(&second);
    tell(
        &mut boat,
        office.ledger().summary_due().unwrap().sign(&office.keys.rollout_key, &office.keys.trust),
    );
    boat.pass(30);
    assert!(boat.runs(&FLEET.factory));
    boat.hear(&office.rotate());
    assert!(!ever_runs(&mut boat, &second), "A13: it ran a rolled-back version");
}

/// A known bug. The version has not been cleared away, so the next start takes it for a fallback, which needs no stage.
#[test]
#[should_panic(expected = "A13")]
fn or_the_rotation_comes_during_the_revert() {
    let (mut boat, second) = running();
    let mut office = Office { records: second.records.clone(), ..Office::new() };
    office.stage(&second);
    office.rollback(&second);
    tell(&mut boat, summary(1, &[2], &FLEET.rollout_key));
    boat.work(&Lane::ALL);
    assert!(boat.call.is_some() && boat.holds(CURRENT, &FLEET.factory), "it is loading its fallback");
    boat.hear(&office.rotate());
    boat.pass(30);
    assert!(!ever_runs(&mut boat.restart(), &second), "A13: it ran a rolled-back version");
}
