//! A verifying boat keeps only what has been vouched for, and a short chunk has a single voucher.

use crate::bench::{Bench, FLEET, publish};
use driftnet_node::wire::*;
use driftnet_release::{BitSet, BoatId, Part};
use driftnet_store::Lane;
use driftnet_transfer::unicast;

/// What the boat says just after hearing these.
fn answer(bench: &mut Bench, messages: Vec<Message>) -> Vec<Message> {
    bench.receive(BoatId(2), Body::Messages(messages));
    for _ in 0..10 {
        bench.work(&Lane::ALL);
        bench.wait(0.01);
    }
    bench.take_said()
}

#[test]
fn when_the_upload_begins_again() {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.deliver(&second);
    let chunk = ChunkId { stream: stream_id(second.release.id(), Part::Delta), number: 0 };
    for attempt in 1..=3 {
        bench.pass(30);
        let needs =
            unicast::Message::Needs { stream: chunk.stream, chunks: BitSet::full(1), feeds: 0 }.into();
        let offer =
            answer(&mut bench, vec![Message::WantVouchers, needs]).into_iter().rev().find_map(|message| {
                match message.decode()? {
                    unicast::Message::Offer(offer) => Some(offer.stamp),
                    _ => None,
                }
            });
        let orders = vec![unicast::Order { chunk: chunk.number, first: 0, missing: 1 }];
        let receipt = unicast::Receipt {
            stream: chunk.stream,
            serial: attempt,
            echo: Some(offer.unwrap()),
            latest: None,
            orders,
        };
        let said = answer(&mut bench, vec![unicast::Message::Receipt(receipt).into()]);
        assert!(said.iter().any(|message| matches!(message, Message::Voucher(_))), "attempt {attempt}");
    }
}
