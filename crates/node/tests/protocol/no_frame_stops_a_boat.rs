//! A captured boat can seal anything. Messages are made from bytes, so that new kinds are covered as they come.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use crate::bench::{Bench, FLEET, publish};
use driftnet_node::{RadioKind, wire::*};
use driftnet_release::{BoatId, Part, SYMBOL_SIZE, Symbol, XorSet};
use driftnet_store::Lane;
use driftnet_transfer::{floor, pull, tdma, unicast};
use fastrand::Rng;

const FRAMES: usize = 200_000;
const TRANSFER: u8 = 4;
/// Zero to three, and the edges of each width, as varints.
const NUMBERS: [&[u8]; 9] =
    [&[0], &[0], &[1], &[2], &[3], &[0x7f], &[0xff, 1], &[0xff, 0xff, 3], &[0xff, 0xff, 0xff, 0xff, 0xf]];

/// What the test vectors call a stream, a record and the boat that they are for.
const VECTOR_STREAM: &str = "000c0b0a";
const VECTOR_RECORD: &str = "0807060504030201";
const VECTOR_BOAT: &str = "ac02";

/// A message of every kind, in hex, with the number of its protocol if it is a strategy's.
static VECTORS: LazyLock<Vec<(Option<u8>, String)>> = LazyLock::new(|| {
    let unwrap = |line: &str| {
        let bytes = hex::decode(line.split_once(" = ").unwrap().1).unwrap();
        match postcard::from_bytes::<(u8, u8, &[u8])>(&bytes) {
            Ok((TRANSFER, protocol, inner)) => (Some(protocol), hex::encode(inner)),
            _ => (None, hex::encode(&bytes)),
        }
    };
    include_str!("../../../../verify/vectors/messages.txt").lines().map(unwrap).collect()
});

#[test]
fn nonsense_about_real_streams_and_records_neither_panics_nor_blocks_a_rollback() {
    let (kinds, transfer_kinds) = (kinds(false), kinds(true));
    // One kind more than there are, which nobody knows.
    survives(|dice, names| nonsense(dice, names, kinds + 1, transfer_kinds));
}

/// Nonsense almost never parses as a long message, so these begin as true ones.
#[test]
fn nor_do_true_messages_with_a_few_fields_changed() {
    let mut seen = BTreeMap::<String, usize>::new();
    survives(|dice, names| {
        let message = mutant(dice, names)?;
        for (field, value) in flags_and_options(&describe(&message).unwrap_or_default()) {
            *seen.entry(format!("{field} {value}")).or_default() += 1;
        }
        Some(message)
    });
    let is_common = |what: String| seen.get(&what).is_some_and(|&times| times >= 10);
    let flags = seen.keys().filter_map(|it| it.strip_suffix(" true").or(it.strip_suffix(" false")));
    for flag in flags.chain(["is_delegate", "is_claimed", "wants", "asks", "is_asked"]) {
        assert!(is_common(format!("{flag} true")) && is_common(format!("{flag} false")), "{flag}: {seen:?}");
    }
    for option in ["schedule", "next", "delegate"] {
        assert!(
            is_common(format!("{option} Some")) && is_common(format!("{option} None")),
            "{option}: {seen:?}"
        );
    }
}

/// Some kinds are heeded only there.
#[test]
fn nor_does_any_kind_under_a_cap() {
    let mut seen = BTreeMap::<_, usize>::new();
    survives_with_share(0.3, |dice, names| {
        let message = mutant(dice, names)?;
        *seen.entry(kind_of(&message)).or_default() += usize::from(describe(&message).is_some());
        Some(message)
    });
    for kind in known_kinds() {
        assert!(seen.get(&kind) > Some(&1000), "{kind:?}: {seen:?}");
    }
}

/// The tests here and the fuzzer's seeds begin from the vectors.
#[test]
fn the_vectors_have_every_kind_that_a_boat_can_read() {
    let kinds = VECTORS.iter().map(|(protocol, vector)| (*protocol, hex::decode(vector).unwrap()[0]));
    assert_eq!(BTreeSet::from_iter(kinds), known_kinds());
}

/// The protocol of a strategy's message, and its place in its enum.
type Kind = (Option<u8>, u8);

fn kind_of(message: &Message) -> Kind {
    match message {
        Message::Transfer(payload) => (Some(payload.kind().0), payload.kind().1),
        _ => (None, postcard::to_stdvec(message).unwrap()[0]),
    }
}

/// Asks the parser, since any kind that it knows can be read with all its fields zero.
fn known_kinds() -> BTreeSet<Kind> {
    let kinds =
        (0..8).map(Some).chain([None]).flat_map(|protocol| (0..128).map(move |kind| (protocol, kind)));
    let is_known = |&(protocol, kind): &Kind| {
        let zeros = [vec![kind], vec![0; 100]].concat();
        let bytes = protocol.map_or(zeros.clone(), |it| postcard::to_stdvec(&(TRANSFER, it, zeros)).unwrap());
        postcard::from_bytes(&bytes).is_ok_and(|message| describe(&message).is_some())
    };
    kinds.filter(is_known).collect()
}

/// `message` is given the names of real streams, and last that of a real record.
fn survives(message: impl FnMut(&mut Rng, &[Vec<u8>]) -> Option<Message>) {
    survives_with_share(1.0, message)
}

fn survives_with_share(share: f64, mut message: impl FnMut(&mut Rng, &[Vec<u8>]) -> Option<Message>) {
    for kind in [RadioKind::Links, RadioKind::Channel] {
        let (mut bench, mut dice) = (Bench::capped(kind, share), Rng::with_seed(1));
        let (held, wanted) = (publish(2, &FLEET.factory), publish(3, &FLEET.factory));
        bench.deliver(&held);
        bench.hear(&wanted.records[0]);
        bench.pass(30);
        let streams = [&FLEET.factory, &held, &wanted]
            .map(|version| {
                [Part::Delta, Part::Index, Part::Model].map(|part| stream_id(version.release.id(), part))
            })
            .concat();
        let mut names: Vec<_> = streams.iter().map(|stream| stream.0.to_le_bytes().to_vec()).collect();
        names.push(RecordTag::from(held.records[0].id).0.to_le_bytes().to_vec());

        for frame in 0..FRAMES {
            let body = if frame % 50 == 0 {
                symbol(&mut dice, &streams)
            } else {
                Body::Messages(message(&mut dice, &names).into_iter().collect())
            };
            bench.receive(BoatId(dice.u16(..6)), body);
            if frame % 20 == 0 {
                bench.wait(dice.f64().powi(4) / 2.0);
                bench.work(&Lane::ALL);
            }
        }
        assert!(bench.runs(&held));
        bench.hear(&FLEET.rollback(&held.release));
        bench.pass(1);
        assert!(bench.runs(&FLEET.factory));
    }
}

fn symbol(dice: &mut Rng, streams: &[StreamId]) -> Body {
    let mut number = || if dice.bool() { 0 } else { dice.u16(..) >> dice.u8(..16) };
    let (chunk, number) = (number(), number());
    let chunk = ChunkId { stream: streams[dice.usize(..streams.len())], number: chunk };
    Body::Symbol(chunk, Symbol { number, xor: XorSet::NONE, half: None, bytes: vec![7; SYMBOL_SIZE].into() })
}

/// How many kinds of message there are: in the largest of the strategies' protocols, or outside them.
fn kinds(of_transfer: bool) -> u8 {
    let vectors = VECTORS.iter().filter(|(protocol, _)| protocol.is_some() == of_transfer);
    vectors.map(|(_, vector)| hex::decode(vector).unwrap()[0] + 1).max().unwrap()
}

/// A kind, then numbers with a true name among the first few.
fn nonsense(dice: &mut Rng, names: &[Vec<u8>], kinds: u8, transfer_kinds: u8) -> Option<Message> {
    let mut fields: Vec<_> = (0..24).map(|_| NUMBERS[dice.usize(..NUMBERS.len())]).collect();
    fields[dice.usize(..3)] = &names[dice.usize(..names.len())];
    let of_kind = |kind| [vec![kind], fields.concat(), vec![0xff; 300]].concat();
    // Most kinds are inside `Message::Transfer`, after the number of a strategy's protocol.
    let bytes = match dice.u8(..5) {
        protocol @ 1..=3 => {
            postcard::to_stdvec(&(TRANSFER, protocol, of_kind(dice.u8(..transfer_kinds)))).unwrap()
        }
        _ => of_kind(dice.u8(..kinds)),
    };
    postcard::from_bytes(&bytes).ok()
}

/// A test vector about a real stream or record, often for this boat, with up to three numbers or flags changed.
fn mutant(dice: &mut Rng, names: &[Vec<u8>]) -> Option<Message> {
    let (protocol, vector) = dice.choice(&*VECTORS)?;
    let (record, streams) = names.split_last()?;
    let vector = vector
        .replace(VECTOR_BOAT, dice.choice(["01", "01", "02", VECTOR_BOAT])?)
        .replace(VECTOR_RECORD, &hex::encode(record))
        .replace(VECTOR_STREAM, &hex::encode(dice.choice(streams)?));
    let mut bytes = hex::decode(vector).unwrap();
    for _ in 0..dice.u8(..4) {
        let at = dice.usize(..bytes.len());
        // A byte, or the rest of the varint that it is in.
        let more =
            if dice.bool() { bytes[at..].iter().position(|&byte| byte < 0x80).unwrap_or(0) } else { 0 };
        bytes.splice(at..=at + more, dice.choice(NUMBERS)?.iter().copied());
    }
    // An option that has become `Some`, or a list that has grown, needs more fields.
    bytes.extend((0..16).flat_map(|_| NUMBERS[dice.usize(..NUMBERS.len())]));
    if let Some(protocol) = protocol {
        bytes = postcard::to_stdvec(&(TRANSFER, protocol, bytes)).unwrap();
    }
    let message: Message = postcard::from_bytes(&bytes).ok()?;
    // A captured boat can as well work out the tag that goes with its schedule.
    if let Some(tdma::Message::Beacon(beacon)) = message.decode()
        && let Some(schedule) = beacon.schedule.as_ref().filter(|_| dice.u8(..4) > 0)
    {
        let beacon = tdma::Beacon { tag: schedule.tag(), ..(**beacon).clone() };
        return Some(tdma::Message::Beacon(Box::new(beacon)).into());
    }
    Some(message)
}

/// Its fields as text, unless it is a strategy's and malformed.
fn describe(message: &Message) -> Option<String> {
    let Message::Transfer(payload) = message else { return Some(format!("{message:?}")) };
    (payload.decode::<tdma::Message>().map(|it| format!("{it:?}")))
        .or_else(|| payload.decode::<pull::Message>().map(|it| format!("{it:?}")))
        .or_else(|| payload.decode::<floor::Message>().map(|it| format!("{it:?}")))
        .or_else(|| payload.decode::<unicast::Message>().map(|it| format!("{it:?}")))
}

fn flags_and_options(description: &str) -> impl Iterator<Item = (&str, &str)> {
    let words = description.split([' ', ':', ',', '(']).filter(|word| !word.is_empty());
    words.clone().zip(words.skip(1)).filter(|(_, value)| ["true", "false", "Some", "None"].contains(value))
}
