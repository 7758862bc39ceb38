//! One boat among 900 neighbours, which are played by the test.

use crate::bench::{Bench, FLEET, publish};
use driftnet_node::{Radio, RadioKind, wire::*};
use driftnet_release::BoatId;

const CROWD: u16 = 900;
const RADIO: Radio = Radio { kind: RadioKind::Channel, bits_per_second: 2_000_000, share: 1.0 };

/// Each neighbour says hello once in 30 s.
fn a_second_of_hellos(bench: &mut Bench, second: u16, digest: Digest) {
    for boat in (second % 30..CROWD).step_by(30) {
        bench.receive(BoatId(10 + boat), Body::Messages(vec![Message::Hello(digest)]));
        bench.wait(1.0 / 30.0);
    }
}

/// The neighbours are taken to do as the boat does, so each of its frames is overheard 899 times more.
#[test]
fn a_difference_that_lasts_costs_a_crowd_little_air() {
    let mut bench = Bench::with(RADIO);
    let second = publish(2, &FLEET.factory);
    [&second.records[0], &FLEET.rollback(&second.release)].into_iter().for_each(|record| bench.hear(record));
    let (mut airtime_s, mut to_overhear) = (0.0, Vec::new());
    for second in 0..1800 {
        a_second_of_hellos(&mut bench, second, Digest(7));
        for datagram in std::mem::take(&mut bench.sent) {
            let body = Frame::open(bench.node.keyring(), &datagram).unwrap().body;
            airtime_s += if second >= 600 { RADIO.airtime(datagram.len()).as_secs_f64() } else { 0.0 };
            to_overhear.push((body, second));
        }
        to_overhear.retain(|&(_, since)| second - since < 100);
        for (body, _) in &to_overhear {
            let Body::Messages(messages) = body else { continue };
            let others = messages.iter().filter(|message| !matches!(message, Message::Hello(_)));
            (0..9).for_each(|_| bench.receive(BoatId(10), Body::Messages(others.clone().cloned().collect())));
        }
    }
    let share = airtime_s * f64::from(CROWD) / 1200.0;
    assert!(share < 0.09, "{share}");
}

#[test]
fn a_boat_that_is_alone_in_asking_is_not_rationed_by_the_crowd() {
    let mut bench = Bench::with(RADIO);
    let digest = bench.node.ledger().digest();
    (0..30).for_each(|second| a_second_of_hellos(&mut bench, second, digest));
    bench.take_said();
    for second in 0..30 {
        bench.receive(BoatId(10), Body::Messages(vec![Message::Inventory(vec![RecordTag(1)])]));
        a_second_of_hellos(&mut bench, second, digest);
    }
    let wants = bench.take_said().iter().filter(|said| matches!(said, Message::WantRecord { .. })).count();
    assert!(wants >= 60, "{wants}");
}
