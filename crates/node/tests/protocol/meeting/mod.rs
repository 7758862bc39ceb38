//! Two boats that talk of their records, and of nothing else.

use driftnet_node::{Frame, wire::*};
use driftnet_release::BoatId;
use driftnet_store::Lane;
use fastrand::Rng;

use crate::bench::Bench;

/// Two boats meet, at 20% loss, until `done`. Returns the seconds that took, and the bytes spent on records.
pub fn meet(pair: [&mut Bench; 2], done: impl Fn(&Bench, &Bench, f64) -> bool) -> (f64, usize) {
    const TICK: f64 = 0.02;
    let (mut pair, mut dice, mut seconds, mut bytes) = (pair, Rng::with_seed(1), 0.0, 0);
    while !done(pair[0], pair[1], seconds) && seconds < 3600.0 {
        for _ in 0..2 {
            pair.reverse();
            pair[0].wait(TICK);
            pair[0].work(&[Lane::Records]);
            for datagram in std::mem::take(&mut pair[0].sent) {
                let Body::Messages(mut messages) =
                    Frame::open(pair[0].node.keyring(), &datagram).unwrap().body
                else {
                    continue;
                };
                messages.retain_mut(is_gossip);
                bytes += if messages.is_empty() { 0 } else { datagram.len() };
                if dice.f64() >= 0.2 {
                    pair[1].receive(BoatId(2), Body::Messages(messages));
                }
            }
        }
        seconds += TICK;
    }
    (seconds, bytes)
}

/// Each bench is boat 1, and takes the other for boat 2.
fn is_gossip(message: &mut Message) -> bool {
    if let Message::WantRecord { from, .. } = message {
        *from = BoatId(1);
    }
    matches!(
        message,
        Message::Hello(_)
            | Message::Installed(_)
            | Message::Inventory(_)
            | Message::OlderInventory(..)
            | Message::RollbackHash(_)
            | Message::WantRecord { .. }
            | Message::Piece(_)
    )
}
