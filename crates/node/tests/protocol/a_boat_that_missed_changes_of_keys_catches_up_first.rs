//! A rollback can be verified only after every amendment before it, and a boat with old disks may have missed many.

use driftnet_node::wire::*;
use driftnet_release::{BoatId, Record, Verified};

use crate::{
    bench::{Bench, FLEET, fleet::Published},
    office::Office,
};

/// A boat that ran version 2 has just started. It has missed these rotations, and then that version's rollback.
fn behind(rotations: usize) -> (Bench, Published, Vec<Verified<Record>>) {
    let (mut boat, mut office) = (Bench::new(), Office::new());
    let second = office.release_to(&mut boat, 2);
    assert!(boat.runs(&second));
    let mut missed = Vec::from_iter((0..rotations).map(|_| office.rotate()));
    missed.push(office.rollback(&second));
    (boat.restart(), second, missed)
}

/// Returns how many seconds passed before the boat ran version 2, if it did.
fn drip(boat: &mut Bench, second: &Published, missed: &[Verified<Record>]) -> Option<usize> {
    let ran = missed.iter().position(|record| {
        boat.receive(BoatId(2), Body::Messages(vec![Message::Hello(Digest(77))]));
        boat.hear(record);
        boat.pass(5);
        boat.runs(second)
    });
    ran.map(|at| 5 * (at + 1))
}

#[test]
fn its_first_load_waits_while_they_keep_coming() {
    let (mut boat, second, missed) = behind(10);
    assert_eq!(drip(&mut boat, &second, &missed), None);
    assert!(boat.runs(&FLEET.factory));
}

#[test]
fn but_for_two_minutes_at_most() {
    let (mut boat, second, missed) = behind(30);
    assert_eq!(drip(&mut boat, &second, &missed), Some(125));
}

#[test]
fn one_listing_is_enough_to_fetch_them_all() {
    let (mut boat, _, missed) = behind(10);
    let tags = missed[..10].iter().map(|record| record.id.into()).collect();
    boat.receive(BoatId(2), Body::Messages(vec![Message::Chain { first: 0, tags }]));
    for _ in 0..50 {
        boat.wait(0.1);
        for message in boat.take_said() {
            if let Message::WantRecord { record, .. } = message {
                boat.hear(missed.iter().find(|it| record == it.id.into()).unwrap());
            }
        }
    }
    assert_eq!(boat.node.ledger().amendments().len(), 10);
}
