//! On a busy channel, a rollback gets to the next hop by being repeated. A crowd shares that work out by lot.

use crate::bench::{Bench, FLEET, publish};
use driftnet_node::{RadioKind, Time, wire::*};
use driftnet_release::BoatId;
use driftnet_transfer::tdma::Round;

/// The frames that have the rollback, of those that a boat sends in six seconds, two hops from shore and with 900 neighbours at
/// so many `hops`. It hears so many repeats by others, of which a true crowd makes 600.
fn frames(hops: u8, by_others: usize) -> Vec<Vec<Message>> {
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
    let with_it = |datagram: &bytes::Bytes| match Frame::open(bench.node.keyring(), datagram).unwrap().body {
        Body::Messages(all) if all.iter().any(|it| matches!(it, Message::Piece(_))) => Some(all),
        _ => None,
    };
    bench.sent.iter().filter_map(with_it).collect()
}

/// How many of them the lot has it send.
fn repeats(hops: u8, by_others: usize) -> usize {
    frames(hops, by_others).iter().filter(|frame| frame.len() == 1).count()
}

#[test]
fn one_of_a_true_crowd_hardly_repeats_it() {
    assert!(repeats(2, 600) <= 5);
}

/// No neighbour agrees here, so Trickle fires five times at most, each with a push and an inventory.
#[test]
fn beside_its_eight_volleys_and_what_trickle_sends() {
    let mut frames = frames(2, 600);
    let volleys = frames.extract_if(.., |frame| matches!(frame[..], [Message::Hello(_), Message::Piece(_)]));
    assert_eq!(volleys.count(), 8);
    assert!(frames.iter().filter(|frame| frame.len() > 1).count() <= 10, "{frames:?}");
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

/// When a boat sends a new rollback in the next `span_s`, in any frame. It counts 900 neighbours. One repeats it
/// `every_ms`, and agrees with the boat, which silences Trickle's pushes.
fn sent_at(bench: &mut Bench, span_s: u64, every_ms: u64) -> Vec<Time> {
    for name in 10..910 {
        bench.receive(BoatId(name), Body::Messages(vec![Message::Hello(Digest::default())]));
    }
    let (rollback, mut times) = (FLEET.rollback(&publish(2, &FLEET.factory).release), Vec::new());
    let repeat = Message::Piece(Piece::of(&rollback, FLEET.trust.fleet(), 0));
    for ms in 0..span_s * 1000 {
        if ms % every_ms == 0 {
            let hello = Message::Hello(bench.node.ledger().digest());
            bench.receive(
                BoatId(10),
                Body::Messages(vec![hello, repeat.clone(), Message::Inventory(Vec::new())]),
            );
        }
        bench.wait(0.001);
        times.extend(bench.take_said().iter().filter(|&it| *it == repeat).map(|_| bench.now));
    }
    times
}

/// Names and distances are not signed, so this is all that a boat hears of a true crowd.
#[test]
fn nor_one_whose_liar_repeats_it_twenty_times_a_second_or_a_hundred() {
    for every_ms in [50, 10] {
        assert!(sent_at(&mut Bench::on(RadioKind::Channel), 6, every_ms).len() >= 8, "it was held up");
    }
}

/// A boat beside a hidden sender hears only what comes in a control slot.
#[test]
fn nor_while_a_schedule_fills_the_air() {
    let (mut bench, third) = (Bench::on(RadioKind::Channel), publish(3, &FLEET.factory));
    bench.hear(&third.records[0]);
    bench.pass(30);
    bench.hear_beacons(&third, Fraction::ZERO);
    let schedule = bench.schedule(&third);
    let is_in_a_slot = |at: &&Time| {
        let round = Round::at(&Default::default(), &schedule, at.0 - 2000).unwrap();
        // The bench's clock moves a millisecond at a time.
        round.control_slots().any(|slot| (slot.start..slot.end + 2000).contains(&at.0))
    };
    let times = sent_at(&mut bench, 8, 10);
    assert!(times.iter().filter(is_in_a_slot).count() >= 5, "it was held up: {times:?}");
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
