//! Messages on the backhaul, and what a gateway or one of several shores does with them.
//!
//! The first byte says who talks to whom, and each part after it is one message.

use std::time::Duration;

use driftnet_node::{
    RadioKind,
    wire::{PassedOrder, RollCall},
};
use driftnet_release::{BitSet, BoatId, Hash};
use driftnet_shore::backhaul::{Input, LogReply, Message, Output};

use crate::{
    FLEET, SECOND, joined, parts,
    statements::{air_order, checkpoint, echo, pause},
    station::{MOVING, Station},
};

const OTHER_SHORE: BoatId = BoatId(65_001);

pub fn run(input: &[u8]) {
    let Some((pair, messages)) = input.split_first() else { return };
    let (mut station, peer) = connected(*pair);
    for message in parts(messages).filter_map(|part| postcard::from_bytes(part).ok()) {
        station.node.handle_backhaul(station.now, Input::Message(peer, message));
        wait(&mut station);
    }
    _ = (station.node.status(), station.node.fleet(station.now));
}

/// A station, and the peer that has just connected to it.
fn connected(pair: u8) -> (Station, BoatId) {
    let (mut station, peer) = match pair % 3 {
        0 => (Station::new(BoatId(1), RadioKind::Links), BoatId::SHORE),
        1 => (Station::among_several_shores(), BoatId(1)),
        _ => (Station::among_several_shores(), OTHER_SHORE),
    };
    station.node.handle_backhaul(station.now, Input::Connected(peer));
    (station, peer)
}

/// Lets time pass, with a shared log to which no other shore writes. Returns what the station has sent.
fn wait(station: &mut Station) -> Vec<Message> {
    station.wait(Duration::from_secs(1));
    let mut sent = Vec::new();
    while let Some(output) = station.node.poll_backhaul() {
        match output {
            Output::Send(_, message) => sent.push(message),
            Output::Log(request) => {
                let batches = Vec::from_iter(request.append);
                let head = batches.iter().fold(request.head, |head, batch| head.after(batch));
                let reply =
                    LogReply { head, batches, leader: Some(BoatId::SHORE), members: Default::default() };
                station.node.handle_backhaul(station.now, Input::Log(Ok(reply)));
            }
        }
    }
    sent
}

pub fn seeds() -> Vec<Vec<u8>> {
    macro_rules! encoded {
        ($($message:expr),* $(,)?) => { [$(postcard::to_stdvec(&$message).unwrap()),*] };
    }
    let (release, text) = (MOVING.0.id(), &b"{}\n"[..]);
    let greeting = wait(&mut connected(2).0).into_iter().flat_map(|message| encoded![message]);
    // A message's contents are private, so each is written here as its kind's number and its fields.
    let others = encoded![
        (2u8, &FLEET.stage(&SECOND.release, 100.0).bytes[..]),
        3u8,
        (4u8, text),
        (5u8, text),
        (6u8, release, BitSet::full(6)),
        (7u8, release, 0u16),
        (8u8, release, 4u16, 0u32, text),
        (9u8, 0u8, vec!["a"]),
        (9u8, 1u8, text),
        (9u8, 2u8, format!("000001-{:016x}.jsonl", Hash::of(text).short())),
        (19u8, &checkpoint()[..]),
        (20u8, RollCall { challenge: 1, wanted: 3, round: 1, hops: 1, echoes: vec![echo()] }),
        (21u8, 0u8),
        (22u8, true),
        (23u8, 1u8, BoatId(1), 9u64),
        (24u8, PassedOrder { signed: air_order(), lease_s: 600, left_s: None }),
        (25u8, &pause()[..]),
    ];
    let runs = [vec![23, 2, 1], crate::history::runs()].concat();
    let messages = Vec::from_iter(greeting.chain(others).chain([runs]));
    assert!(messages.iter().all(|bytes| postcard::from_bytes::<Message>(bytes).is_ok()));
    (0..3).map(|pair| [vec![pair], joined(messages.clone())].concat()).collect()
}
