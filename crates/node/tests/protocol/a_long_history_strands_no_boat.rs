//! What a boat needs outlasts any number of releases for other boats, and any restart.

use driftnet_node::{Radio, RadioKind, wire::*};
use driftnet_release::*;
use driftnet_store::{CHUNKS, version_folder};

use crate::{
    bench::{
        Bench, FLEET,
        fleet::{Published, noise, one_file},
    },
    meeting::meet,
    office::Office,
};

fn stage_for(office: &mut Office, version: &Published, boat: u16) {
    let audience = Audience { selection: Selection::default(), boats: [boat].into_iter().collect() };
    let for_all = Stage::for_all(version.release.id(), version.release.version, Epoch::FIRST);
    let stage = Stage { audience: Some(audience.into()), ..for_all };
    office.records.push(stage.sign(&office.keys.rollout_key, &office.keys.trust).unwrap());
}

/// Version 2 is for boat 1, and the seventy that follow are for boat 3.
fn long_history() -> Office {
    let mut office = Office::new();
    for version in 2..=72 {
        let published = office.publish(version);
        stage_for(&mut office, &published, if version == 2 { 1 } else { 3 });
    }
    office
}

fn told(records: &[Verified<Record>]) -> Bench {
    let mut boat = Bench::new();
    records.iter().for_each(|record| boat.hear(record));
    boat.pass(30);
    boat
}

fn knows(boat: &Bench, version: u32) -> bool {
    let ledger = boat.node.ledger();
    ledger.release(Version(version)).is_some_and(|release| !ledger.stages(release).is_empty())
}

#[test]
fn a_release_is_remembered_while_it_is_some_boats_newest_and_no_longer() {
    let mut office = long_history();
    let mut boat = told(&office.records).restart();
    boat.pass(5);
    assert!(knows(&boat, 2) && !knows(&boat, 3));
    assert!(office.ledger().is_recent(Version(2)));
    assert!(office.ledger().to_be_run().any(|release| release.version == Version(2)));
    office.release_to(&mut boat, 73);
    assert!(!knows(&boat, 2));
}

#[test]
fn a_boat_that_has_missed_it_learns_of_it_though_their_digests_agree() {
    let office = long_history();
    let (mut sister, mut returning) = (told(&office.records), told(&office.records[2..]));
    assert_eq!(sister.node.ledgers().digest(), returning.node.ledgers().digest());
    let (seconds, _) = meet([&mut sister, &mut returning], |one, other, _| knows(one, 2) && knows(other, 2));
    assert!(seconds < 900.0, "{seconds} s");
}

#[test]
fn releases_that_are_rolled_back_do_not_crowd_out_the_one_that_the_fleet_runs() {
    let mut office = Office::new();
    for version in 2..=72 {
        let published = office.publish(version);
        office.stage(&published);
        if version > 2 {
            office.rollback(&published);
        }
    }
    let newest_first: Vec<_> = office.records.iter().rev().cloned().collect();
    assert!(knows(&told(&newest_first), 2));
}

#[test]
fn a_restart_keeps_a_half_fetched_model_that_is_not_the_goal() {
    let mut bytes = noise(1, BLOCK_SIZE + 3000);
    let mut versions = vec![FLEET.publish(&FLEET.factory, one_file(&bytes))];
    for change in 0..15 {
        bytes[BLOCK_SIZE + change] ^= 1;
        versions.push(FLEET.publish(versions.last().unwrap(), one_file(&bytes)));
    }
    let mut records: Vec<_> = versions.iter().map(|it| it.records[0].clone()).collect();
    records.push(FLEET.stage(&versions[15].release, 100.0));
    let (mut boat, found) = (told(&records), &versions[13]);
    let model = stream_id(found.release.id(), Part::Model);
    let advert =
        RouteAdvert { model, lasts_s: 0, hops: Some(0), next_hop: None, asks: false, is_asked: false };
    boat.receive(BoatId(2), Body::Messages(vec![Message::Search(vec![advert])]));
    boat.pass(3);
    boat.hear_part(found, Part::Index);
    boat.pass(3);
    let code = found.release.layout(Part::Model).code(1);
    for symbol in code.encode(&found.model.blocks[1], 0..code.needed()) {
        boat.receive(BoatId(2), Body::Symbol(model.chunk(1), symbol));
    }
    let has_the_block = |boat: &Bench| {
        let mut files = std::fs::read_dir(boat.path(CHUNKS)).unwrap();
        files.any(|file| file.unwrap().file_name().to_string_lossy().contains(".model."))
    };
    boat.pass(3);
    assert!(has_the_block(&boat));
    boat = boat.restart_alone();
    boat.pass(1000);
    assert!(has_the_block(&boat), "the restart threw it away");
}

#[test]
fn a_corrupt_fallback_that_is_forgotten_goes_though_no_run_lasts_until_the_boat_starves() {
    let (mut boat, mut office) = (Bench::new(), Office::new());
    let second = office.release_to(&mut boat, 2);
    let newest = office.release_to(&mut boat, 80);
    for version in 3..80 {
        let between = office.publish(version);
        boat.hear(&between.records[0]);
        boat.hear(&office.stage(&between));
    }
    boat.pass(5);
    assert!(boat.runs(&newest) && !boat.node.ledger().is_recent(Version(2)));
    let folder = boat.path(version_folder(&second.release));
    std::fs::remove_file(folder.join("model.bin")).unwrap();
    for _ in 0..6 {
        boat = boat.restart();
        boat.pass(150);
    }
    assert!(boat.runs(&newest) && !folder.exists(), "it stays damaged");
}

#[test]
fn a_delta_of_any_size_is_cut_so_that_it_can_be_signed() {
    let manifest = (*Office::new().publish(2).release).clone();
    for kind in [RadioKind::Links, RadioKind::Channel] {
        for len in [1, 45_000_000, 2_250_000_000, 9 << 30] {
            let cut = driftnet_node::cut(&Radio { kind, bits_per_second: 2_000_000, share: 1.0 }, 9, len);
            let chunks = vec![Hash::of(b""); len.div_ceil(cut.chunk_size.into()) as usize];
            let delta = Some(Delta { base: FLEET.factory.release.id(), len, cut, chunks });
            assert_eq!(FLEET.sign(&Manifest { delta, ..manifest.clone() }).0.layout(Part::Delta).len, len);
        }
    }
}
