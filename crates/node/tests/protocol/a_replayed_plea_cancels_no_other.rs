//! A starved boat is served once it has named one holder for a while. A liar says its older pleas again, which named none.

use crate::bench::{Bench, FLEET, publish};
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::{BitSet, BoatId, Licence, MissingList, Part, Secret, Stamp};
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
    is_served_under(|second| second, lie)
}

/// Plays the story above, with the `serial` number of each second's true plea.
fn is_served_under(serial: impl Fn(u64) -> u64, lie: impl Fn(&mut Bench, u64, floor::Message)) -> bool {
    let (mut holder, second) = (Bench::on(RadioKind::Channel), publish(2, &FLEET.factory));
    holder.deliver(&second);
    holder.pass(60);
    let needs = vec![(stream_id(second.release.id(), Part::Delta), BitSet::full(1))];
    let plea = |provider| floor::Message::Plea(Plea { needs: needs.clone(), provider });
    for second in 0..120 {
        say(&mut holder, STARVED, serial(second), plea(Some(HOLDER).filter(|_| second > 0)));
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

fn hear_list(bench: &mut Bench, number: u32) {
    let list = MissingList { stamp: Stamp { number, shore_boot: 0 }, ..MissingList::default() };
    bench.receive(
        LIAR,
        Body::Messages(vec![Message::MissingList(list.sign(&FLEET.rollout_key, &FLEET.trust))]),
    );
}

/// A serial number ends in the tag of its signer's list.
fn under_list(tag: u64, count: u64) -> u64 {
    count << 16 | tag
}

/// The recording was made under the sixth list. The starved boat hears the seventh, and then lags behind the holder.
#[test]
fn nor_does_a_recording_of_an_earlier_start_once_shore_has_signed_another_list() {
    for earlier in [A_START, 3 * A_START] {
        let lie = |holder: &mut Bench, second, old| {
            hear_list(holder, if second < 25 { 7 } else { 8 });
            say(holder, STARVED, earlier + under_list(6, second), old);
        };
        assert!(is_served_under(|second| 2 * A_START + under_list(7, second), lie));
    }
}

#[test]
fn and_a_recording_under_the_present_list_shuts_no_later_start_out() {
    let lie = |holder: &mut Bench, second, old| {
        hear_list(holder, 7);
        (second < 20).then(|| say(holder, STARVED, A_START + under_list(7, second), old));
    };
    assert!(is_served_under(|second| under_list(if second < 30 { 0 } else { 7 }, second), lie));
}

#[test]
fn a_boats_proofs_show_its_list() {
    let mut boat = Bench::on(RadioKind::Channel);
    boat.hear(&publish(2, &FLEET.factory).records[0]);
    hear_list(&mut boat, 7);
    for _ in 0..120 {
        boat.receive(STARVED, Body::Messages(vec![Message::Hello(boat.node.ledger().digest())]));
        boat.pass(1);
    }
    let tag = |message| if let Message::Proof(proof) = message { Some(proof.serial as u16) } else { None };
    let tags = Vec::from_iter(boat.take_said().into_iter().filter_map(tag));
    assert!(!tags.is_empty() && tags.iter().all(|&tag| tag == 7), "{tags:?}");
}

/// Open where shore's lists do not reach: see journal/bugs/H1-replayed-pleas.md.
#[test]
#[should_panic(expected = "H2")]
fn nor_does_a_whole_recording_of_an_earlier_start() {
    assert!(is_served(|holder, second, old| say(holder, STARVED, A_START + second, old)), "H2");
}
