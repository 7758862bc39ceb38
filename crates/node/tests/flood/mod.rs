//! The flood that each radio's test of memory plays.

#[path = "../protocol/bench/mod.rs"]
mod bench;

use bench::{Bench, FLEET, fleet::peak_kb, publish};
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::{BitSet, BoatId, Part, SYMBOL_SIZE, Symbol, XorSet};
use driftnet_store::Lane;
use driftnet_transfer::{pull, tdma, unicast};
use fastrand::Rng;

/// An hour of a 2 Mbps radio.
const FRAMES: usize = 600_000;
/// Three eighths of what the daemon is allowed. The tables for the factory model's parity take about 8,800 of it.
const LIMIT_KB: u64 = 12_000;
/// The liar holds the keys of a whole fleet. Its other names are made up, so it cannot prove their route adverts.
const LICENSED: u16 = 1000;

pub fn assert_it_fills_no_memory(kind: RadioKind) {
    let (mut bench, mut dice) = (Bench::on(kind), Rng::with_seed(1));
    let wanted = publish(2, &FLEET.factory);
    bench.hear(&wanted.records[0]);
    bench.pass(30);
    for frame in 0..FRAMES {
        let body = largest(&mut dice, stream_id(wanted.release.id(), Part::Delta));
        let name = BoatId(dice.u16(..));
        if is_route_advert(&body) && name.0 > LICENSED {
            bench.receive_as_it_is(name, body);
        } else {
            bench.receive(name, body);
        }
        if frame % 100 == 0 {
            bench.wait(0.6);
            bench.work(&Lane::ALL);
            (bench.sent, bench.addressed, bench.events) = Default::default();
        }
    }
    let data = peak_kb() - code_kb();
    println!("{data} kB");
    assert!(data < LIMIT_KB);
}

/// The pages of the program itself, which grow with every feature and with no flood.
fn code_kb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split_once("RssFile:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

fn is_route_advert(body: &Body) -> bool {
    matches!(body, Body::Messages(messages) if matches!(messages[..], [Message::Search(_)]))
}

fn largest(dice: &mut Rng, stream: StreamId) -> Body {
    let (chunk, bytes) = (ChunkId { stream, number: 0 }, vec![7; SYMBOL_SIZE].into());
    let envelope = || Envelope { priority: Priority::Urgent, report: vec![7; 200].into() };
    let message = match dice.u8(..20) {
        10.. => any_kind(dice, stream),
        0 => {
            return Body::Symbol(
                chunk,
                Symbol { number: dice.u16(..32), xor: XorSet::NONE, half: None, bytes },
            );
        }
        1 => Message::Hello(Digest(dice.u64(..))),
        2 => Message::Inventory((0..170).map(|_| RecordTag(dice.u64(..))).collect()),
        3 => Message::Piece(Piece {
            record: RecordTag(dice.u64(..8)),
            number: dice.u16(..214),
            count: 215,
            bytes,
        }),
        4 => unicast::Message::Needs { stream, chunks: BitSet::full(11_000), feeds: 0 }.into(),
        5 => tdma::Message::Neighbours(vec![u16::MAX]).into(),
        6 => pull::Message::Ask(pull::Ask {
            provider: BoatId(1),
            chunk,
            missing: dice.u16(..),
            lacking: dice.u16(..),
        })
        .into(),
        7 => unicast::Message::Offer(unicast::Offer {
            stamp: dice.u16(..),
            beat: dice.u32(..),
            symbols: u16::MAX,
            stream,
            chunks: vec![0; 1400],
        })
        .into(),
        8 => {
            let symbol = Symbol { number: 0, xor: XorSet::NONE, half: None, bytes };
            Message::Voucher(vec![driftnet_release::Fingerprint::of(stream.0, 0, &symbol); 175])
        }
        _ => {
            let envelopes = std::iter::repeat_with(envelope).take(7).collect();
            Message::Reports(Batch { to: BoatId(1), number: dice.u16(..), hops: u8::MAX, envelopes })
        }
    };
    Body::Messages(vec![message])
}

/// One of the protocol's test vectors, so that no kind of message is left out, with some bytes changed.
fn any_kind(dice: &mut Rng, stream: StreamId) -> Message {
    let vectors = include_str!("../../../../verify/vectors/messages.txt")
        .lines()
        .filter_map(|line| line.split_once(" = "));
    let (_, vector) = dice.choice(vectors.collect::<Vec<_>>()).unwrap();
    let mut bytes = hex::decode(vector.replace("000c0b0a", &hex::encode(stream.0.to_le_bytes()))).unwrap();
    for _ in 0..dice.u8(..4) {
        let at = dice.usize(..bytes.len());
        bytes[at] = dice.u8(..);
    }
    postcard::from_bytes(&bytes).unwrap_or_else(|_| any_kind(dice, stream))
}
