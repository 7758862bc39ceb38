//! On links nobody offers a boat anything until it has called, and a call is forgotten after a minute.

use crate::bench::{
    Bench, FLEET,
    fleet::{noise, one_file},
};
use driftnet_base::RadioKind;
use driftnet_node::wire::*;
use driftnet_release::BoatId;
use driftnet_store::Lane;
use driftnet_transfer::unicast;

#[test]
fn it_calls_in_every_minute_among_900_boats() {
    let mut bench = Bench::on(RadioKind::Links);
    let greet = |bench: &mut Bench| {
        let hello = Message::Hello(bench.node.ledger().digest());
        (2..902).for_each(|boat| bench.receive(BoatId(boat), Body::Messages(vec![hello.clone()])));
    };
    greet(&mut bench);
    bench.hear(&FLEET.publish(&FLEET.factory, one_file(&noise(1, 20_000))).records[0]);
    bench.work(&[Lane::Records]);
    for _ in 0..4 {
        greet(&mut bench);
        (0..50).for_each(|_| bench.wait(1.0));
        let is_call = |message: &Message| matches!(message.decode(), Some(unicast::Message::Needs { .. }));
        assert!(bench.take_said().iter().any(is_call));
    }
}
