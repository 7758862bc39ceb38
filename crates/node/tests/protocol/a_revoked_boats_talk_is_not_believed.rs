//! A boat that cannot believe a neighbour's signed talk asks for its licence, which shows whom it believes.

use std::collections::BTreeSet;

use crate::bench::{Bench, FLEET, fleet::Published, publish};
use crate::office::Office;
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::{BitSet, BoatId, Generation};

/// Those that are not believed when boats 2, 3 and 4 speak, each with its licence.
fn strangers(boat: &mut Bench, version: &Published) -> BTreeSet<BoatId> {
    boat.take_said();
    boat.licensed = BitSet::default();
    boat.hear_beacons(version, Fraction::ZERO);
    (0..10_000).for_each(|_| boat.wait(0.001));
    let said = boat.take_said();
    assert!(said.iter().any(|message| matches!(message, Message::Proof(_))), "the boat does not talk");
    let asked = |message| if let Message::WantLicences(boats) = message { boats } else { Vec::new() };
    said.into_iter().flat_map(asked).collect()
}

#[test]
fn though_its_key_was_known_and_it_has_the_new_frame_key() {
    let (mut boat, second) =
        (Bench::on(RadioKind::Channel).restart_signing_its_talk(), publish(2, &FLEET.factory));
    boat.hear(&second.records[0]);
    boat.pass(30);
    assert_eq!(strangers(&mut boat, &second), [].into());

    boat.hear(&Office::new().revoke(3));
    boat.pass(1);
    boat.generation = Generation(1);
    assert_eq!(strangers(&mut boat, &second), [BoatId(3)].into());
}
