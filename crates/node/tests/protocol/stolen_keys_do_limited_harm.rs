//! The attacks of docs/threat-model.md that need a key or a boat, each played against one boat.

use std::time::Duration;

use crate::bench::{Bench, FLEET, fleet::Published};
use crate::office::{Office, boat_key};
use driftnet_node::{
    BundlePart, Frame, Keyring, LedgerError, Withdrawal,
    wire::{BadFrame, Body, ChunkId, Digest, Message, stream_id},
};
use driftnet_release::*;
use driftnet_store::{Lane, version_folder};

#[test]
fn the_rollout_key_alone_runs_no_model_and_the_release_key_alone_runs_none_either() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let (mut with_rollout_key, mut with_release_key) = (office.clone(), office.clone());
    let impostor =
        Secret::from_text(&office.keys.rollout_key.to_text().replace("rollout", "release")).unwrap();
    let forged = with_rollout_key.publish(2);
    assert_eq!(forged.release.sign(&impostor, &FLEET.trust), Err(VerifyError::WrongKey("release")));
    bench.hear(&with_rollout_key.stage(&forged));
    bench.hear_part(&forged, Part::Delta);

    let unstaged = with_release_key.publish(3);
    bench.hear(&unstaged.records[0]);
    bench.pass(1);
    bench.hear_part(&unstaged, Part::Delta);
    bench.pass(60);
    assert!(bench.runs(&FLEET.factory));
    let honest = office.release_to(&mut bench, 4);
    assert!(bench.runs(&honest));
}

#[test]
fn a_retired_rollout_key_cannot_touch_a_later_release() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let mut thief = office.clone();
    // Not even by forbidding the number in advance, while the key is still in force.
    let in_advance = thief.clone().publish(2);
    bench.hear(&thief.rollback(&in_advance));
    bench.hear(&office.rotate());
    let second = office.release_to(&mut bench, 2);
    bench.hear(&thief.rollback(&second));

    let third = office.publish(3);
    bench.hear(&third.records[0]);
    bench.hear(&thief.stage(&third));
    bench.pass(1);
    bench.hear_part(&third, Part::Delta);
    bench.pass(60);
    assert!(bench.runs(&second));
    assert_eq!(bench.node.ledger().digest(), office.ledger().digest());
}

#[test]
fn retired_keys_cannot_backdate_a_release_or_a_stage() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let never_approved = office.publish(2);
    let mut thief = office.clone();
    bench.hear(&never_approved.records[0]);
    bench.hear(&office.rotate());
    bench.pass(1);
    bench.hear_part(&never_approved, Part::Delta);

    bench.hear(&thief.stage(&never_approved));
    thief.release_to(&mut bench, 3);
    assert!(bench.runs(&FLEET.factory));
    assert_eq!(bench.node.ledger().digest(), office.ledger().digest());
}

#[test]
fn a_rotation_takes_back_what_a_thief_with_both_keys_made_a_boat_run() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let honest = office.release_to(&mut bench, 2);
    let forged = office.clone().release_to(&mut bench, u32::MAX);
    assert!(bench.runs(&forged));

    bench.hear(&office.rotate());
    bench.work(&[Lane::Records]);
    bench.pass(1);
    assert!(bench.runs(&honest) && !bench.path(version_folder(&forged.release)).exists());

    // The thief's version number no longer stands in the way, after a restart too.
    let mut bench = bench.restart();
    assert!(bench.node.ledger().base_for(Version(3), None).is_ok());
    let next = office.release_to(&mut bench, 3);
    assert!(bench.runs(&next));
}

#[test]
fn withdrawn_versions_do_not_crowd_honest_stages_out_of_a_rotation() {
    let mut office = Office::new();
    let honest = office.publish(2);
    let stage = office.stage(&honest);
    let forged: Vec<_> = (3..).take(Charter::HISTORY.into()).map(Version).collect();
    for version in &forged {
        let published = office.publish(version.0);
        office.stage(&published);
    }
    let rotation =
        office.ledgers().closing(|_| vec![Withdrawal::Versions(Version(3)..=Version(u32::MAX))]).unwrap();
    let kept = office.records.iter().map(|record| record.id).filter(|id| rotation.stages.contains(id));
    assert_eq!(Vec::from_iter(kept), [stage.id]);
    assert_eq!(rotation.stages.len(), 1 + 2 * forged.len(), "each withdrawn release leaves two marks");
}

#[test]
fn a_boat_killed_as_it_saves_the_rotation_does_not_restart_into_the_withdrawn_version() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    office.clone().release_to(&mut bench, 2);
    bench.hear(&office.rotate());
    bench.run_job(Lane::Records);
    let mut bench = bench.restart();
    bench.pass(1);
    assert!(bench.runs(&FLEET.factory));
}

#[test]
fn a_rotation_never_undoes_a_rollback_even_one_that_the_root_never_saw() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let [second, third] = [2, 3].map(|version| office.release_to(&mut bench, version));
    let mut crew = office.clone();
    bench.hear(&crew.rollback(&third));
    bench.hear(&office.rotate());
    bench.hear(&office.rotate());
    bench.hear(&office.stage(&third));
    bench.pass(60);
    let mut bench = bench.restart();
    bench.pass(60);
    assert!(bench.runs(&second));

    bench.hear(&office.rollback(&second));
    bench.pass(1);
    assert!(bench.runs(&FLEET.factory));
}

#[test]
fn a_rotation_does_not_undo_the_rollback_of_a_twin_that_the_root_never_saw() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let (mut island, second) = (office.clone(), office.release_to(&mut bench, 2));
    let twin = island.publish(3);
    let (release, _) = island.keys.sign(&Manifest { version: Version(2), ..(*twin.release).clone() });
    bench.hear(&island.rollback(&Published { release, ..twin }));
    bench.pass(30);
    assert!(bench.runs(&FLEET.factory));

    bench.hear(&office.rotate());
    bench.pass(1);
    let mut bench = bench.restart();
    assert!(bench.node.ledger().is_rolled_back(&second.release));
    bench.pass(1);
    bench.hear_part(&second, Part::Delta);
    bench.pass(60);
    assert!(bench.runs(&FLEET.factory));
}

#[test]
fn a_rotation_fits_whatever_a_thief_of_the_rollout_key_has_signed_and_clears_it_off_the_disk() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let second = office.release_to(&mut bench, 2);
    let (release, epoch, keys) = (second.release.id(), Epoch::FIRST, &office.keys);
    for serial in 0..10_000 {
        let plan = verdict::Plan::new(verdict::Clock(serial), serial, vec![verdict::Metric::score(0.03)]);
        let boats = Some(BitSet::full(900));
        let stage = Stage { boats, plan, ..Stage::for_all(release, Version(2), epoch) };
        let rollback = keys
            .rollback(&keys.sign(&Manifest { version: Version(serial + 3), ..(*second.release).clone() }).0);
        office.records.extend([stage.sign(&keys.rollout_key, &keys.trust).unwrap(), rollback]);
    }
    bench.node.submit(bench.now, BundlePart { records: office.records.clone(), chunks: Vec::new() });
    bench.pass(2);
    let log_size = |bench: &Bench| bench.path("records.a").metadata().unwrap().len();
    assert!(log_size(&bench) > 10_000_000);

    bench.hear(&office.rotate());
    bench.pass(2);
    assert!(log_size(&bench) < 2_000_000);
    let mut bench = bench.restart();
    bench.pass(30);
    assert!(bench.runs(&second) && bench.node.ledger().allows(&second.release, BoatId(901)));
    assert_eq!(bench.node.ledger().digest(), office.ledger().digest());
}

#[test]
fn a_rotation_can_leave_out_any_number_of_releases_and_twins() {
    let mut office = Office::new();
    let honest = office.publish(2);
    office.stage(&honest);
    for serial in 0..9000 {
        let version = Version(2 + serial % 4500 * 900_000);
        let model = Model { len: 30_000 + u64::from(serial), ..honest.release.model };
        office.records.push(office.keys.sign(&Manifest { version, model, ..(*honest.release).clone() }).1);
    }
    let ledgers = office.ledgers();
    assert_eq!(ledgers.closing(|_| Vec::new()), Err(LedgerError::TooManyToKeep(9001)));
    let kept = |withdrawal: Withdrawal| ledgers.closing(|_| vec![withdrawal.clone()]).unwrap().releases;
    assert_eq!(kept(Withdrawal::Unstaged), [(Version(2), honest.release.id())].into());
    assert_eq!(kept(Withdrawal::Versions(Version(3)..=Version(u32::MAX))).len(), 3);
    let largest =
        ledgers.closing(|_| vec![Withdrawal::Versions(Version(3)..=Version(2001 * 900_000 + 2))]).unwrap();
    assert_eq!(largest.releases.len(), 4999);
    let stages = (0..2000_u32).map(|serial| RecordId(Hash::of(&serial.to_le_bytes()))).collect();
    assert!(
        Change::Rotate(Rotation { stages, ..largest }).sign(&office.keys.root, &office.keys.trust).is_ok()
    );
}

/// Version 2 is the current model of boat 1, and the later releases are for boat 2.
#[test]
fn a_rotation_keeps_the_stage_of_a_version_in_service_however_many_others_there_are() {
    for (tracks, releases, stages_each) in [(MAX_TRACKS, 66, 2), (0, 140, 16)] {
        let mut office = Office::new();
        let mut ledgers = office.ledgers();
        for track in 0..tracks {
            let (track, factory) = (format!("track{track}").parse().unwrap(), FLEET.factory.release.model);
            let founding = Founding { track, boats: Selection::default(), key: None, factory, delta: None };
            ledgers.insert(Subject::Track(founding).sign(&office.keys.root, ledgers.trust()).unwrap());
        }
        let mut stages = Vec::new();
        for version in 2..=2 + releases {
            let id = office.publish(version).release.id();
            for percent in (1..=if version == 2 { 1 } else { stages_each }).map(f64::from) {
                let boats = Some([if version == 2 { 1 } else { 2 }].into_iter().collect());
                let stage = Stage { boats, percent, ..Stage::for_all(id, Version(version), Epoch::FIRST) };
                stages.push(stage.sign(&office.keys.rollout_key, &office.keys.trust).unwrap());
            }
        }
        office.records.iter().chain(&stages).for_each(|record| _ = ledgers.insert(record.clone()));
        assert_eq!(ledgers.iter().len(), tracks + 1);
        let rotation = ledgers.closing(|_| Vec::new()).unwrap();
        let kept = stages.iter().filter(|it| rotation.stages.contains(&it.id)).count();
        assert!(rotation.stages.contains(&stages[0].id), "with {tracks} tracks");
        assert_eq!(kept, stages.len().min(2000));
    }
}

#[test]
fn a_retired_rollout_key_has_one_rollback_for_each_old_release_and_cannot_fill_a_disk() {
    let mut office = Office::new();
    office.publish(2);
    let thief = office.keys.clone();
    office.rotate();
    let stands = |version| {
        let rollback = Rollback { track: TrackName::DEFAULT, version: Version(version), epoch: Epoch::FIRST };
        office.keys.trust.upholds(&rollback.sign(&thief.rollout_key, &thief.trust).unwrap())
    };
    assert!(stands(2) && !stands(3));
}

#[test]
fn a_retired_root_cannot_mislead_a_boat_that_has_heard_of_its_retirement() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let mut thief = office.clone();
    bench.hear(&office.rotate());
    thief.publish(9);
    let fork = thief.rotate();
    assert_eq!(office.keys.trust.verify(fork.bytes.clone()), Err(VerifyError::Fork));
    bench.hear(&fork);
    bench.hear(&thief.revoke(1));
    thief.release_to(&mut bench, 10);
    let mut bench = bench.restart().woken();
    bench.pass(1);
    assert!(bench.runs(&FLEET.factory));
    assert_eq!(bench.node.ledger().digest(), office.ledger().digest());
}

#[test]
fn a_revoked_boat_opens_only_gossip_and_its_symbols_are_not_heeded() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    bench.hear(&office.revoke(2));
    bench.sent.clear();
    // The bench's neighbour goes on under the founding key, so the boat goes on asking.
    let second = office.release_to(&mut bench, 2);
    assert!(bench.runs(&FLEET.factory));

    let [revoked, remaining] = [2, 3].map(|id| {
        let mut keyring = Keyring::new(&FrameKey([0; 32]));
        keyring.follow(&office.keys.trust, BoatId(id), &boat_key(id));
        keyring
    });
    let (gossip, rest): (Vec<_>, Vec<_>) =
        bench.sent.iter().partition(|sent| Frame::open(&revoked, sent).is_ok());
    assert!(!gossip.is_empty() && !rest.is_empty());
    assert!(rest.iter().all(|sent| Frame::open(&remaining, sent).is_ok()));
    assert!(gossip.iter().all(|sent| match Frame::open(&revoked, sent).unwrap().body {
        Body::Messages(all) => all.iter().all(|message| matches!(
            message,
            Message::Hello(..) | Message::Inventory(..) | Message::Piece(..) | Message::Chain { .. }
        )),
        _ => false,
    }));
    assert_eq!(Frame::open(&Keyring::new(&FrameKey([9; 32])), gossip[0]), Err(BadFrame::Foreign));
    assert!(
        office.keys.trust.frame_key(BoatId(3), &boat_key(2)).is_none(),
        "it cannot open another's envelope"
    );

    bench.generation = Generation(1);
    bench.hear_part(&second, Part::Delta);
    bench.pass(30);
    assert!(bench.runs(&second));
}

#[test]
fn replayed_records_move_no_boat_back() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let [second, third, fourth] = [2, 3, 4].map(|version| office.release_to(&mut bench, version));
    bench.hear(&office.rollback(&fourth));
    office.records.iter().rev().for_each(|record| bench.hear(record));
    [&second, &fourth].iter().for_each(|version| bench.hear_part(version, Part::Delta));
    bench.pass(60);
    assert!(bench.runs(&third));
}

#[test]
fn one_releases_stage_and_bytes_do_nothing_for_another() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let [second, third] = [2, 3].map(|version| office.publish(version));
    bench.hear(&second.records[0]);
    bench.hear(&third.records[0]);
    bench.hear(&office.stage(&second));
    bench.pass(1);
    bench.hear_part(&third, Part::Delta);
    let mut bytes = third.chunks[0].bytes.to_vec();
    bytes.resize(second.chunks[0].bytes.len(), 0);
    let swapped = Chunk::verify(bytes.clone().into(), Hash::of(&bytes), &Direct).unwrap();
    bench.hear_part(&Published { chunks: vec![swapped], ..second }, Part::Delta);
    bench.pass(60);
    assert!(bench.runs(&FLEET.factory));
}

#[test]
fn a_neighbour_that_only_claims_to_know_more_delays_activation_for_a_bounded_time() {
    let (mut bench, second) = (Bench::new(), crate::bench::publish(2, &FLEET.factory));
    bench.pass(30);
    for second_of_lying in 0..25 {
        bench.receive(BoatId(3), Body::Messages(vec![Message::Hello(Digest(second_of_lying + 1))]));
        if second_of_lying == 0 {
            bench.deliver(&second);
        }
        bench.pass(1);
        assert!(second_of_lying > 15 || bench.runs(&FLEET.factory));
    }
    assert!(bench.runs(&second));
}

#[test]
fn endless_data_is_cut_off_at_its_signed_length() {
    let (mut bench, second) = (Bench::new(), crate::bench::publish(2, &FLEET.factory));
    let padded = [&second.records[0].bytes[..], &[0; MAX_RECORD_SIZE]].concat();
    assert_eq!(FLEET.trust.verify(padded.into()), Err(VerifyError::Malformed));

    bench.hear(&second.records[0]);
    bench.pass(1);
    let stream = stream_id(second.release.id(), Part::Delta);
    for number in second.release.layout(Part::Delta).chunks()..=u16::MAX {
        let symbol = Symbol { number: 0, xor: XorSet::NONE, half: None, bytes: vec![0; SYMBOL_SIZE].into() };
        bench.receive(BoatId(3), Body::Symbol(ChunkId { stream, number }, symbol));
    }
    assert!(!bench.run_job(Lane::Chunks));
}

#[test]
fn a_revoked_boat_makes_up_no_crowd_and_keeps_none_that_it_made_up_before() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let greet = |bench: &mut Bench, generation, names: std::ops::Range<u16>| {
        bench.generation = generation;
        names.for_each(|name| bench.receive(BoatId(name), Body::Messages(vec![Message::Hello(Digest(7))])));
    };
    greet(&mut bench, Generation::FOUNDING, 100..600);
    bench.hear(&office.revoke(2));
    greet(&mut bench, Generation(1), 10..30);
    for _ in 0..9 {
        greet(&mut bench, Generation::FOUNDING, 10..30);
        greet(&mut bench, Generation::FOUNDING, 100..1000);
        bench.pass(10);
    }
    assert_eq!(bench.node.status().neighbours, 20 + 8);
}

/// The retired key can still roll back each earlier release, and a boat that learns of rollbacks waits for more.
#[test]
fn nor_can_a_retired_rollout_key_hold_a_later_release_back() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let earlier = Vec::from_iter((2..20).map(|version| office.publish(version)));
    earlier.iter().for_each(|version| bench.hear(&version.records[0]));
    let mut thief = office.clone();
    bench.hear(&office.rotate());
    bench.node.hold(bench.now, TrackName::DEFAULT, Duration::from_secs(3600)).unwrap();
    let later = office.release_to(&mut bench, 20);
    bench.node.hold(bench.now, TrackName::DEFAULT, Duration::ZERO).unwrap();
    let mut waited = 0;
    while !bench.runs(&later) {
        bench.receive(BoatId(3), Body::Messages(vec![Message::Hello(Digest(77))]));
        earlier.get(waited / 10).into_iter().for_each(|version| bench.hear(&thief.rollback(version)));
        bench.pass(1);
        waited += 1;
        assert!(waited < 1000);
    }
    assert!(waited <= 21, "it was held back for {waited} s");
}

#[test]
fn even_with_rollbacks_that_come_just_before_its_manifest() {
    let held_back_s = |rollbacks| {
        let (mut bench, mut office) = (Bench::new(), Office::new());
        let earlier = Vec::from_iter((2..20).map(|version| office.publish(version)));
        earlier.iter().for_each(|version| bench.hear(&version.records[0]));
        let mut thief = office.clone();
        bench.hear(&office.rotate());
        bench.node.hold(bench.now, TrackName::DEFAULT, Duration::from_secs(3600)).unwrap();
        earlier.iter().take(rollbacks).for_each(|version| bench.hear(&thief.rollback(version)));
        let later = office.release_to(&mut bench, 20);
        bench.node.hold(bench.now, TrackName::DEFAULT, Duration::ZERO).unwrap();
        let goes_ahead = |_: &u32| {
            bench.receive(BoatId(3), Body::Messages(vec![Message::Hello(Digest(77))]));
            bench.pass(1);
            bench.runs(&later)
        };
        (1..1000).find(goes_ahead).unwrap()
    };
    assert_eq!(held_back_s(18), held_back_s(0));
}
