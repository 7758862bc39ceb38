//! A frame has room for eight adverts, and a boat may hold far more streams that its neighbours want.

mod bench;

use std::collections::BTreeSet;

use bench::{Bench, FLEET, publish};
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::{BitSet, BoatId, Part};
use driftnet_transfer::pull::{self, Advert};

#[test]
fn though_neighbours_go_on_wanting_more_than_fit() {
    let mut bench = Bench::on(RadioKind::Channel);
    let versions = Vec::from_iter((2..14).map(|version| publish(version, &FLEET.factory)));
    versions.iter().for_each(|version| bench.deliver(version));
    bench.pass(30);
    let streams = Vec::from_iter(versions.iter().map(|version| stream_id(version.release.id(), Part::Delta)));
    let mut advertised = BTreeSet::new();
    for _ in 0..60 {
        for (neighbour, wanted) in (2..).zip(streams.chunks(4)) {
            let wants = wanted.iter().map(|&stream| Advert { stream, have: BitSet::default(), wants: true });
            let adverts = pull::Message::Adverts(wants.collect());
            bench.receive(BoatId(neighbour), Body::Messages(vec![adverts.into()]));
        }
        bench.pass(1);
        for message in bench.take_said() {
            let Some(pull::Message::Adverts(adverts)) = message.decode() else { continue };
            advertised.extend(adverts.iter().map(|advert| advert.stream));
        }
    }
    assert_eq!(advertised, BTreeSet::from_iter(streams));
}
