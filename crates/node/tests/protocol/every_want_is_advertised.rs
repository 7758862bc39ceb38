//! On a channel nothing is sent unasked, so a stream that goes unadvertised never moves.

use std::collections::BTreeSet;

use crate::bench::{Bench, FLEET, publish};
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::{BitSet, BoatId, Part};
use driftnet_transfer::pull::{self, Advert};

/// A frame has room for eight adverts.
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

/// Shore does not hear the crowd.
#[test]
fn though_a_crowd_behind_the_boat_says_the_same() {
    let (mut bench, second) = (Bench::on(RadioKind::Channel), publish(2, &FLEET.factory));
    bench.hear(&second.records[0]);
    bench.pass(30);
    let want =
        Advert { stream: stream_id(second.release.id(), Part::Delta), have: BitSet::default(), wants: true };
    let greeting = |bench: &Bench, hops| {
        let gradient_advert = Message::GradientAdvert(GradientAdvert { hops, missing_list: 0 });
        vec![Message::Hello(bench.node.ledger().digest()), gradient_advert]
    };
    bench.receive(BoatId::SHORE, Body::Messages(greeting(&bench, 0)));
    (2..22).for_each(|boat| bench.receive(BoatId(boat), Body::Messages(greeting(&bench, 2))));
    bench.take_said();
    for boat in (2..22).cycle().take(3000) {
        bench.receive(BoatId(boat), Body::Messages(vec![pull::Message::Adverts(vec![want.clone()]).into()]));
        bench.wait(0.01);
    }
    let said = bench.take_said();
    let adverts = said.iter().filter(|message| matches!(message.decode(), Some(pull::Message::Adverts(_))));
    assert!(adverts.count() >= 3);
}
