//! A long history of Kestrel's releases: 45 chunks and three stages each, and one in ten rolled back. Set `RELEASES`
//! for a longer one, or `ONE_IN` for more rollbacks, and pass `--nocapture` to see the figures.

use std::{env, fs, ops::Range, sync::LazyLock};

use crate::bench::{Bench, FLEET, fleet::Published, on_second, publish};
use crate::meeting::meet;
use driftnet_node::wire::*;
use driftnet_release::*;
use driftnet_store::{RECORDS, version_folder};

static RELEASES: LazyLock<u32> = LazyLock::new(|| env::var("RELEASES").map_or(300, |n| n.parse().unwrap()));
static ONE_IN: LazyLock<u32> = LazyLock::new(|| env::var("ONE_IN").map_or(10, |n| n.parse().unwrap()));

fn records_of(number: u32) -> Vec<Verified<Record>> {
    let (cut, chunks) =
        (Cut { chunk_size: 1_000_000, expansion: 2 }, vec![Hash::of(&number.to_le_bytes()); 45]);
    let delta = Some(Delta { base: FLEET.factory.release.id(), len: 45_000_000, cut, chunks });
    let (release, manifest) = FLEET.sign(&Manifest {
        version: Version(number),
        delta,
        model: Model { index: Hash::of(b""), ..FLEET.factory.release.model },
        ..(*FLEET.factory.release).clone()
    });
    let stages = [3.0, 25.0, 100.0].map(|percent| FLEET.stage(&release, percent));
    [manifest]
        .into_iter()
        .chain(stages)
        .chain(number.is_multiple_of(*ONE_IN).then(|| FLEET.rollback(&release)))
        .collect()
}

fn live_through(bench: &mut Bench, numbers: Range<u32>) {
    for number in numbers {
        records_of(number).iter().for_each(|record| bench.hear(record));
        bench.pass(1);
    }
    bench.pass(600);
    (bench.sent, bench.events) = Default::default();
}

fn agree(a: &Bench, b: &Bench, _: f64) -> bool {
    a.node.ledger().digest() == b.node.ledger().digest()
}

/// The boat ran version 2 before that was rolled back, and has heard of every release since.
fn veteran() -> (Bench, Published) {
    let (mut bench, second) = on_second();
    bench.hear(&FLEET.rollback(&second.release));
    live_through(&mut bench, 3..*RELEASES + 3);
    (bench.restart(), second)
}

#[test]
fn only_rollbacks_add_up_and_none_is_forgotten() {
    let (mut bench, second) = veteran();
    let (records, rollbacks) = (bench.node.status().records, (*RELEASES / *ONE_IN) as usize + 1);
    let log = fs::metadata(bench.path(RECORDS[0])).unwrap().len() as usize;
    println!("{records} records, and {log} bytes in each copy of the log");
    assert_eq!(records, 4 * usize::from(Charter::HISTORY) + rollbacks);
    assert!(log < 1_300_000 + 512 * rollbacks);

    bench.deliver(&second);
    bench.pass(60);
    assert!(bench.runs(&FLEET.factory) && bench.node.status().records == records);
}

#[test]
fn a_fallback_keeps_its_manifest_however_old_it_is() {
    let (mut bench, second) = on_second();
    live_through(&mut bench, 3..100);
    let mut bench = bench.restart().woken_by(BoatId::SHORE);
    bench.pass(1);
    assert!(bench.runs(&second));
    bench.hear(&FLEET.rollback(&second.release));
    bench.pass(2);
    assert!(bench.runs(&FLEET.factory) && bench.restart().node.ledger().release(Version(2)).is_none());
}

#[test]
fn comparing_costs_what_is_lacking_of_the_window() {
    let ((mut veteran, _), mut boat) = (veteran(), Bench::new());
    let wiped = meet([&mut veteran, &mut boat], agree);
    let level = meet([&mut veteran, &mut boat], |_, _, seconds| seconds > 600.0);
    live_through(&mut veteran, *RELEASES + 3..*RELEASES + 5);
    let behind = meet([&mut veteran, &mut boat], agree);
    println!("seconds and bytes: wiped {wiped:.1?}, level {level:.1?}, two releases behind {behind:.1?}");
    assert!(
        wiped.1 < 400_000 + 1000 * (*RELEASES / *ONE_IN) as usize && level.1 < 40_000 && behind.1 < 40_000
    );
}

#[test]
fn a_boat_that_missed_it_all_hears_its_own_rollback_first() {
    let ((mut veteran, second), (mut stale, _)) = (veteran(), on_second());
    let heard =
        meet([&mut veteran, &mut stale], |_, stale, _| stale.node.ledger().is_rolled_back(&second.release));
    println!("seconds and bytes: {heard:.1?}");
    assert!(heard.0 < 10.0);
    assert!(meet([&mut veteran, &mut stale], agree).0 < 300.0);
}

#[test]
fn a_corrupt_fallback_that_the_fleet_has_forgotten_is_not_sought_for_ever() {
    let (mut bench, second) = on_second();
    let third = publish(3, &second);
    bench.deliver(&third);
    bench.pass(30);
    live_through(&mut bench, 4..80);
    let folder = bench.path(version_folder(&second.release));
    fs::remove_file(folder.join("model.bin")).unwrap();
    bench.pass(600);
    assert!(bench.runs(&third) && !folder.exists());
}

#[test]
fn a_model_is_not_kept_for_others_once_the_fleet_has_forgotten_it() {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.hear(&second.records[0]);
    bench.pass(30);
    let model = stream_id(second.release.id(), Part::Model);
    for number in 3..80 {
        let (hops, next_hop, asks) = (Some(9), Some(BoatId(1)), number == 3);
        let advert = RouteAdvert { model, lasts_s: 600, hops, next_hop, asks, is_asked: false };
        bench.receive(BoatId(2), Body::Messages(vec![Message::Search(vec![advert])]));
        bench.pass(1);
        records_of(number).iter().for_each(|record| bench.hear(record));
    }
    bench.pass(5);
    assert!(bench.node.ledger().live().all(|release| *release != second.release));
}
