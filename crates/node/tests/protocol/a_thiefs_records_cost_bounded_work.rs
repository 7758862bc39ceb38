//! A thief of the release and rollout keys signs as much as it likes, and the boat must still hear the rotation.

#![allow(clippy::disallowed_types, reason = "the time that a review takes is what is tested")]

use std::time::{Duration, Instant};

use crate::bench::{Bench, FLEET};
use crate::office::Office;
use driftnet_node::wire::*;
use driftnet_release::*;
use driftnet_store::Lane;

fn manifest(version: u32, number: u32, base: ReleaseId, chunks: usize) -> (Release, Verified<Record>) {
    let (cut, hashes) = (Cut { chunk_size: 1, expansion: 2 }, vec![Hash::of(&number.to_le_bytes()); chunks]);
    let delta = Some(Delta { base, len: chunks as u64, cut, chunks: hashes });
    FLEET.sign(&Manifest { version: Version(version), delta, ..(*FLEET.factory.release).clone() })
}

fn hear_all(bench: &mut Bench, records: impl IntoIterator<Item = Verified<Record>>) {
    for batch in Vec::from_iter(records).chunks(32) {
        batch.iter().for_each(|record| bench.hear(record));
        bench.work(&[Lane::Records]);
    }
}

/// The quickest of several, which a busy machine hardly changes.
fn time_to_review(is_chained: bool) -> Duration {
    let (mut bench, mut base) = (Bench::new(), FLEET.factory.release.id());
    let (mut manifests, mut stages, mut adverts) = (Vec::new(), Vec::new(), Vec::new());
    for number in 0..1000 {
        let (release, record) = manifest(4, number, base, 1);
        base = if is_chained { release.id() } else { base };
        manifests.push(record);
        stages.push(FLEET.stage(&release, 1.0));
        let model = stream_id(release.id(), Part::Model);
        adverts.push(RouteAdvert {
            model,
            lasts_s: 600,
            hops: None,
            next_hop: None,
            asks: false,
            is_asked: false,
        });
    }
    hear_all(&mut bench, manifests.into_iter().chain(stages));
    for some in adverts.chunks(50) {
        bench.receive(BoatId(2), Body::Messages(vec![Message::Search(some.to_vec())]));
    }
    quickest_review(&mut bench)
}

fn quickest_review(bench: &mut Bench) -> Duration {
    let review = |_| {
        let start = Instant::now();
        bench.wait(1.0);
        start.elapsed()
    };
    (0..30).map(review).min().unwrap()
}

#[test]
fn a_chain_of_staged_manifests_costs_no_more_than_as_many_that_are_apart() {
    let [chained, apart] = [true, false].map(time_to_review);
    assert!(chained < apart * 5, "{chained:?} against {apart:?}");
}

/// A boat forgets no old release while some record waits for its first save.
#[test]
fn staged_versions_that_keep_rising_cost_no_more_than_as_many_twins() {
    let [rising, twins] = [1, 0].map(|step| {
        let mut bench = Bench::new();
        bench.pass(30);
        for number in 0..4000 {
            let (release, record) = manifest(4 + step * number, number, FLEET.factory.release.id(), 1);
            [record, FLEET.stage(&release, 1.0)].iter().for_each(|record| bench.hear(record));
            if number % 32 == 0 {
                bench.report_jobs();
                while bench.run_job(Lane::Records) {}
            }
        }
        assert!(bench.node.status().records > 7000);
        quickest_review(&mut bench)
    });
    assert!(rising < twins * 5, "{rising:?} against {twins:?}");
}

#[test]
fn a_boat_that_is_full_of_manifests_takes_the_rotation_and_the_release_after_it() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    hear_all(&mut bench, (0..140).map(|number| manifest(4, number, FLEET.factory.release.id(), 8192).1));
    assert_eq!(bench.node.status().records, 128);
    bench.hear(&office.rotate());
    let next = office.release_to(&mut bench, 2);
    assert!(bench.runs(&next));
}

#[test]
fn a_boat_that_is_full_of_rollbacks_takes_one_that_matters_and_no_release_that_it_may_have_refused_one_of() {
    let (mut bench, mut office) = (Bench::new(), Office::new());
    let second = office.release_to(&mut bench, 2);
    let rollback =
        |version| Rollback { track: TrackName::DEFAULT, version: Version(version), epoch: Epoch::FIRST };
    let signed = |version| rollback(version).sign(&FLEET.rollout_key, &FLEET.trust).unwrap();
    hear_all(&mut bench, (3..9000).map(signed));
    office.release_to(&mut bench, 8999);
    assert!(bench.runs(&second) && bench.node.status().records < 8200);
    bench.hear(&office.rollback(&second));
    bench.pass(1);
    assert!(bench.runs(&FLEET.factory));
}
