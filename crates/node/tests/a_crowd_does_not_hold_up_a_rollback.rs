//! On a busy channel, a rollback gets to the next hop by being repeated. A crowd shares that work out by lot.

mod bench;

use bench::{Bench, FLEET, publish};
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::BoatId;

/// How often a boat repeats it in six seconds, two hops from shore and with 900 neighbours at so many `hops`. It hears
/// so many repeats by others, of which a true crowd makes 600.
fn repeats(hops: u8, by_others: usize) -> usize {
    let mut bench = Bench::on(RadioKind::Channel);
    for (name, hops) in (10..910).map(|name| (name, hops)).chain([(2, 1)]) {
        let advert = Message::GradientAdvert(GradientAdvert { hops, missing_list: 0 });
        bench.receive(BoatId(name), Body::Messages(vec![Message::Hello(Digest::default()), advert]));
    }
    let rollback = FLEET.rollback(&publish(2, &FLEET.factory).release);
    bench.hear(&rollback);
    for step in 0..600 {
        (step < by_others).then(|| bench.hear(&rollback));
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
    assert!(repeats(2, 600) <= 5);
}

/// In a schedule a crowd's hellos are rare, so most may last have said that they knew no way to shore.
#[test]
fn nor_does_one_of_a_crowd_that_has_yet_to_say_how_far_out_it_is() {
    assert!(repeats(64, 600) <= 5 && repeats(64, 0) >= 8);
}

#[test]
fn a_crowd_that_is_never_heard_to_repeat_it_is_not_relied_on() {
    assert!(repeats(2, 0) >= 8);
}

#[test]
fn nor_is_a_crowd_by_its_only_relay() {
    assert!(repeats(1, 600) >= 100 && repeats(3, 600) >= 100);
}

#[test]
fn nor_a_made_up_crowd_at_the_same_distance_whose_liar_repeats_it() {
    assert!(repeats(2, 10) >= 8, "it was held up");
}

/// A known bug: names and distances are not signed, so this is all that a boat hears of a true crowd.
#[test]
#[should_panic(expected = "held up")]
fn nor_one_whose_liar_repeats_it_twenty_times_a_second() {
    assert!(repeats(2, 120) >= 8, "it was held up");
}

/// All that a true crowd would say puts none of them off.
#[test]
fn under_a_cap_each_boat_of_a_crowd_sends_each_new_rollback_six_times() {
    let mut bench = Bench::capped(RadioKind::Channel, 0.2);
    for name in 10..910 {
        bench.receive(BoatId(name), Body::Messages(vec![Message::Hello(bench.node.ledger().digest())]));
    }
    let rollbacks = [2, 3].map(|version| FLEET.rollback(&publish(version, &FLEET.factory).release));
    for _ in 0..700 {
        rollbacks.iter().for_each(|rollback| bench.hear(rollback));
        bench.wait(0.01);
    }
    let said = bench.take_said();
    for rollback in rollbacks {
        let is_it = |it: &&Message| matches!(it, Message::Piece(piece) if piece.record == rollback.id.into());
        assert!(said.iter().filter(is_it).count() >= 6, "it was held up");
    }
}
