//! A starved boat is served once it has named one holder for a while. A liar says its older pleas again, which named none.

mod bench;

use bench::{Bench, FLEET, publish};
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::{BitSet, BoatId, Licence, Part, Secret};
use driftnet_store::Lane;
use driftnet_transfer::floor::{self, Plea};

const HOLDER: BoatId = BoatId(1);
const STARVED: BoatId = BoatId(2);
const LIAR: BoatId = BoatId(3);
/// Serial numbers this far apart are from different starts.
const A_START: u64 = 1 << 40;

fn say(holder: &mut Bench, station: BoatId, serial: u64, message: floor::Message) {
    let (key, mut messages) = (Secret::from_seed([station.0 as u8; 32]), vec![message.into()]);
    let licence = Licence { station, key: key.public() }.sign(&FLEET.root, &FLEET.trust);
    messages.push(Message::Proof(Proof::new(&messages, serial, &key, licence, FLEET.trust.fleet())));
    holder.receive(station, Body::Messages(messages));
}

/// Whether the floor sends anything in two minutes. Every ten seconds, `lie` is given the time and a plea that names nobody.
fn is_served(lie: impl Fn(&mut Bench, u64, floor::Message)) -> bool {
    let (mut holder, second) = (Bench::on(RadioKind::Channel), publish(2, &FLEET.factory));
    holder.deliver(&second);
    holder.pass(60);
    let needs = vec![(stream_id(second.release.id(), Part::Delta), BitSet::full(1))];
    let plea = |provider| floor::Message::Plea(Plea { needs: needs.clone(), provider });
    for second in 0..120 {
        say(&mut holder, STARVED, second, plea(Some(HOLDER).filter(|_| second > 0)));
        if second % 10 == 9 {
            lie(&mut holder, second, plea(None));
        }
        for _ in 0..20 {
            holder.wait(0.05);
            holder.work(&Lane::ALL);
        }
    }
    holder.sent.iter().any(|datagram| Frame::open(holder.node.keyring(), datagram).unwrap().is_floor)
}

#[test]
fn not_of_the_same_start() {
    assert!(is_served(|holder, _, old| say(holder, STARVED, 0, old)));
}

#[test]
fn though_the_liar_claims_hundreds_of_starts_of_its_own() {
    assert!(is_served(|holder, second, old| {
        for start in 0..300 {
            say(holder, LIAR, start * A_START + second, floor::Message::Offer { to: BoatId(9) });
        }
        say(holder, STARVED, 0, old);
    }));
}

#[test]
fn nor_does_one_of_an_earlier_start_count_twice() {
    assert!(is_served(|holder, _, old| say(holder, STARVED, A_START, old)));
}

/// An open bug: see journal/bugs/H1-replayed-pleas.md.
#[test]
#[should_panic(expected = "H2")]
fn nor_does_a_whole_recording_of_an_earlier_start() {
    assert!(is_served(|holder, second, old| say(holder, STARVED, A_START + second, old)), "H2");
}
