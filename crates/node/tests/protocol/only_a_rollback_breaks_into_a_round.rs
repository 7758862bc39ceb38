//! Anyone can ask for a record, and each answer spoils symbols for every boat under a hidden sender.

use crate::bench::{Bench, FLEET, publish};
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::{BitSet, BoatId, Record};

const ASKS: usize = 100;

/// How many of the asks are answered, when they come every 50 ms through two rounds.
fn answers(bench: &mut Bench, record: &Record) -> usize {
    let want = Message::WantRecord { from: BoatId(1), record: record.id.into(), have: BitSet::default() };
    bench.take_said();
    for _ in 0..ASKS {
        bench.receive(BoatId(2), Body::Messages(vec![want.clone()]));
        (0..50).for_each(|_| bench.wait(0.001));
    }
    // Some hellos have a piece too, but an answer begins with its piece.
    let is_answer = |datagram: &&bytes::Bytes| {
        let body = Frame::open(bench.node.keyring(), datagram).unwrap().body;
        matches!(body, Body::Messages(all) if matches!(all.first(), Some(Message::Piece(_))))
    };
    bench.sent.iter().filter(is_answer).count()
}

#[test]
fn other_records_wait_for_its_pauses() {
    let mut bench = Bench::on(RadioKind::Channel);
    let [second, third] = [2, 3].map(|version| publish(version, &FLEET.factory));
    let rollback = FLEET.rollback(&second.release);
    [&second.records[0], &third.records[0], &rollback].into_iter().for_each(|record| bench.hear(record));
    bench.pass(60);
    assert_eq!(answers(&mut bench, &third.records[0]), ASKS);
    bench.hear_beacons(&third, Fraction::ZERO);
    let in_the_beat = answers(&mut bench, &third.records[0]);
    assert!((2..=6).contains(&in_the_beat), "{in_the_beat}");
    bench.hear_beacons(&third, Fraction::ZERO);
    assert!(answers(&mut bench, &rollback) >= ASKS);
}
