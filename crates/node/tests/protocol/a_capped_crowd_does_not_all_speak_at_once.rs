//! A crowd hears the same frame at the same moment. Under a cap it has no air for an answer from every boat.

use crate::bench::{Bench, FLEET, publish};
use driftnet_base::{Radio, RadioKind};
use driftnet_node::wire::*;
use driftnet_release::{BoatId, Part};

const CROWD: u16 = 30;

/// So long passes, among neighbours that have the same records. Returns what the boat said.
fn pass_in_a_crowd(bench: &mut Bench, seconds: u64) -> Vec<Message> {
    for _ in 0..seconds {
        let hello = Body::Messages(vec![Message::Hello(bench.node.ledger().digest())]);
        (2..2 + CROWD).for_each(|boat| bench.receive(BoatId(boat), hello.clone()));
        bench.pass(1);
    }
    bench.take_said()
}

fn on_the_slowest_channel() -> Bench {
    Bench::with(Radio { kind: RadioKind::Channel, bits_per_second: 100_000, share: 0.2 })
}

#[test]
fn when_a_search_begins() {
    let (mut bench, second) = (on_the_slowest_channel(), publish(2, &FLEET.factory));
    bench.hear(&second.records[0]);
    let model = stream_id(second.release.id(), Part::Model);
    let advert =
        RouteAdvert { model, lasts_s: 600, hops: None, next_hop: None, asks: false, is_asked: false };
    let speaks_within = |bench: &mut Bench, seconds| {
        pass_in_a_crowd(bench, seconds).iter().any(|message| matches!(message, Message::Search(_)))
    };
    let mut at_once = 0;
    for _ in 0..20 {
        pass_in_a_crowd(&mut bench, 700);
        bench.receive(BoatId(2), Body::Messages(vec![Message::Search(vec![advert])]));
        at_once += u32::from(speaks_within(&mut bench, 5));
        assert!(speaks_within(&mut bench, 120), "the search was not passed on");
    }
    assert!(at_once < 10, "{at_once} searches of 20 were passed on at once");
}

#[test]
fn when_a_rollback_comes() {
    let (mut bench, mut listed) = (on_the_slowest_channel(), 0);
    for version in 2..12 {
        let release = publish(version, &FLEET.factory);
        bench.hear(&release.records[0]);
        pass_in_a_crowd(&mut bench, 600);
        bench.hear(&FLEET.rollback(&release.release));
        let said = pass_in_a_crowd(&mut bench, 3);
        assert!(said.iter().any(|message| matches!(message, Message::Piece(_))), "there was no volley");
        listed += u32::from(said.iter().any(|message| matches!(message, Message::Inventory(_))));
    }
    assert!(listed < 5, "{listed} rollbacks of 10 had an inventory beside their volleys");
}

/// Its hellos are so rare that the asker is not even counted as a neighbour.
#[test]
fn so_an_advert_is_believed_for_longer() {
    let (mut bench, second) = (on_the_slowest_channel(), publish(2, &FLEET.factory));
    bench.hear(&second.records[0]);
    pass_in_a_crowd(&mut bench, 60);
    let (model, next_hop) = (stream_id(second.release.id(), Part::Model), Some(BoatId(1)));
    let ask = RouteAdvert { model, lasts_s: 600, hops: Some(9), next_hop, asks: true, is_asked: false };
    bench.receive(BoatId(99), Body::Messages(vec![Message::Search(vec![ask])]));
    pass_in_a_crowd(&mut bench, 200);
    let is_asked = |message: &Message| matches!(message, Message::Search(adverts) if adverts[0].is_asked);
    assert!(pass_in_a_crowd(&mut bench, 200).iter().any(is_asked));
}
