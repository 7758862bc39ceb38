//! A boat that has gone looks needier than any other, and so would draw the offers that living boats are waiting for.

use crate::bench::{Bench, FLEET, publish};
use driftnet_node::wire::*;
use driftnet_release::{BitSet, BoatId, Part};
use driftnet_transfer::unicast;

#[test]
fn until_it_speaks_again() {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.deliver(&second);
    bench.pass(30);
    let stream = stream_id(second.release.id(), Part::Delta);
    for _ in 0..2 {
        let needs = unicast::Message::Needs { stream, chunks: BitSet::full(1), feeds: 0 };
        bench.receive(BoatId(2), Body::Messages(vec![needs.into()]));
        (0..100).for_each(|_| bench.wait(0.1));
        let is_offer = |message: &&Message| matches!(message.decode(), Some(unicast::Message::Offer(_)));
        assert_eq!(bench.take_said().iter().filter(is_offer).count(), 5);
    }
}
