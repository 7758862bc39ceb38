//! A thief with a signing key can sign what no command would. A boat keeps such a record for good, so one that
//! made it panic would do so again at every start.

mod bench;

use std::collections::BTreeMap;

use bench::{Bench, FLEET, publish};
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::*;
use driftnet_store::version_folder;

#[test]
fn a_rollback_of_number_one_does_not_reach_the_factory_version() {
    let mut bench = Bench::new();
    let release = ReleaseId(Hash::of(b"not the factory version's name"));
    let rollback = Rollback { release, version: Version::FACTORY, epoch: Epoch::FIRST };
    rollback.sign(&FLEET.rollout_key, &FLEET.trust).iter().for_each(|record| bench.hear(record));
    bench.pass(30);
    assert!(bench.runs(&FLEET.factory));
}

#[test]
fn two_releases_with_one_stream_number_are_kept_apart() {
    let [(short, short_record), (long, long_record)] = clashing_releases();
    let stream = StreamId::new(short.id(), Part::Delta);
    for (first, second) in [(&short_record, &long_record), (&long_record, &short_record)] {
        let mut bench = Bench::on(RadioKind::Links);
        for record in [first, second] {
            bench.hear(record);
            bench.pass(1);
            let chunks = (0..long.layout(Part::Delta).chunks()).collect();
            bench.receive(
                BoatId(3),
                Body::Messages(vec![Message::Offer(Offer { serial: 0, stream, chunks })]),
            );
        }
        let honest = publish(2, &FLEET.factory);
        bench.deliver(&honest);
        bench.pass(30);
        assert!(bench.runs(&honest));
    }
}

/// Or a thief could have a model of their own built over the one that is running.
#[test]
fn a_folder_is_named_by_too_much_of_a_hash_to_match() {
    let release = &FLEET.factory.release;
    assert!(version_folder(release).ends_with(format!("1-{:.16}", release.id().0)));
}

/// A stream's number has 30 bits of the release's name, so this takes some 40,000 attempts. The shorter is first.
fn clashing_releases() -> [(Release, Verified<Record>); 2] {
    let mut seen = BTreeMap::new();
    let clash = (0..).find_map(|attempt| {
        let new = made_up(attempt);
        let mut pair = [made_up(seen.insert(StreamId::new(new.0.id(), Part::Delta), attempt)?), new];
        pair.sort_by_key(|(release, _)| release.layout(Part::Delta).len);
        (pair[0].0.layout(Part::Delta) != pair[1].0.layout(Part::Delta)).then_some(pair)
    });
    clash.expect("the attempts have no end")
}

fn made_up(attempt: u32) -> (Release, Verified<Record>) {
    let (factory, chunks) = (&FLEET.factory.release, 1 + attempt % 16);
    let delta = Delta {
        base: factory.id(),
        len: u64::from(chunks) * 1000,
        cut: Cut { chunk_size: 1000, expansion: 2 },
        chunks: vec![Hash::of(&attempt.to_le_bytes()); chunks as usize],
    };
    FLEET.sign(&Manifest { version: Version(9), delta: Some(delta), ..(**factory).clone() })
}
