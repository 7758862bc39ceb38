//! A boat that has missed a change of keys is offered many records that it cannot verify until it has the amendment.

use crate::bench::Bench;
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::BoatId;

#[test]
fn by_records_that_are_asked_for_in_vain() {
    let (mut bench, amendment) = (Bench::on(RadioKind::Channel), RecordTag(1000));
    let inventory = Message::Inventory((0..60).map(RecordTag).collect());
    for _ in 0..100 {
        bench.receive(BoatId(2), Body::Messages(vec![inventory.clone()]));
        bench.wait(0.2);
    }
    bench.receive(BoatId(2), Body::Messages(vec![Message::Chain { first: 0, tags: vec![amendment] }]));
    bench.wait(0.2);
    let wants_it =
        |said: &Message| matches!(said, Message::WantRecord { record, .. } if *record == amendment);
    assert!(bench.take_said().iter().any(wants_it));
}
