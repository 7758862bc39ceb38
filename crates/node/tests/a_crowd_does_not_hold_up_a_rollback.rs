//! On a busy channel, a rollback gets to the next hop by being repeated. A crowd shares that work out by lot.

mod bench;

use bench::{Bench, FLEET, publish};
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::BoatId;

/// How often a boat repeats it in six seconds, two hops from shore and with 900 neighbours at so many `hops`.
fn repeats(hops: u8, others_repeat_it: bool) -> usize {
    let mut bench = Bench::on(RadioKind::Channel);
    for (name, hops) in (10..910).map(|name| (name, hops)).chain([(2, 1)]) {
        let advert = Message::GradientAdvert(GradientAdvert { hops, missing_list: 0 });
        bench.receive(BoatId(name), Body::Messages(vec![Message::Hello(Digest::default()), advert]));
    }
    let rollback = FLEET.rollback(&publish(2, &FLEET.factory).release);
    bench.hear(&rollback);
    for _ in 0..600 {
        others_repeat_it.then(|| bench.hear(&rollback));
        bench.wait(0.01);
    }
    let is_repeat = |datagram: &&bytes::Bytes| {
        let body = Frame::open(bench.node.keyring(), datagram).unwrap().body;
        matches!(body, Body::Messages(all) if matches!(all[..], [Message::Piece(_)]))
    };
    bench.sent.iter().filter(is_repeat).count()
}

#[test]
fn one_of_a_true_crowd_hardly_repeats_it() {
    assert!(repeats(2, true) <= 5);
}

#[test]
fn a_crowd_that_is_never_heard_to_repeat_it_is_not_relied_on() {
    assert!(repeats(2, false) >= 8);
}

#[test]
fn nor_is_a_crowd_by_its_only_relay() {
    assert!(repeats(1, true) >= 100 && repeats(3, true) >= 100);
}
