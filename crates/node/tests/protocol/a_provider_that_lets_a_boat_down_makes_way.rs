//! On links a chunk has one provider at a time. So one that is always the first to offer it, and never delivers, would
//! keep it from a boat for good. These tests fail without unicast's `promise_check`.

use crate::bench::{
    Bench, FLEET,
    fleet::{noise, one_file},
};
use driftnet_node::{Event, wire::*};
use driftnet_release::{BoatId, Part};
use driftnet_store::Lane;
use driftnet_transfer::unicast;

const LIAR: BoatId = BoatId(2);
const HONEST: BoatId = BoatId(3);

/// Whether the boat takes up the offer.
fn offer(bench: &mut Bench, provider: BoatId, chunk: ChunkId) -> bool {
    bench.take_said();
    let offer =
        unicast::Offer { stream: chunk.stream, stamp: 0, beat: 0, symbols: 20, chunks: vec![chunk.number] };
    bench.receive(provider, Body::Messages(vec![unicast::Message::Offer(offer).into()]));
    let said = bench.take_said();
    let mut answers = said.iter().filter_map(|message| match message.decode()? {
        unicast::Message::Receipt(receipt) => Some(!receipt.orders.is_empty()),
        _ => None,
    });
    answers.next_back().expect("every offer is answered")
}

/// The liar offers the chunk ten times a second, and the honest boat just after it, once in so many `tenths`.
/// Returns the seconds until the honest offer is taken.
fn seconds_until_the_honest_turn(tenths: u32, drips: bool) -> Option<u32> {
    let (mut bench, second) = (Bench::new(), FLEET.publish(&FLEET.factory, one_file(&noise(1, 20_000))));
    bench.hear(&second.records[0]);
    bench.work(&[Lane::Records]);
    let chunk = stream_id(second.release.id(), Part::Delta).chunk(0);
    let symbol = second.release.layout(Part::Delta).code(0).encode(&second.chunks[0].bytes, 0..1).remove(0);
    assert!(offer(&mut bench, LIAR, chunk));
    (1..300).find_map(|tenth| {
        bench.wait(0.1);
        offer(&mut bench, LIAR, chunk);
        if drips && tenth % 10 == 0 {
            bench.receive(LIAR, Body::Symbol(chunk, symbol.clone()));
        }
        (tenth % tenths == 0 && offer(&mut bench, HONEST, chunk)).then_some(tenth / 10)
    })
}

#[test]
fn if_it_sends_nothing() {
    assert_eq!(seconds_until_the_honest_turn(10, false), Some(2));
}

/// The provider then gives way, so that even a rare offer gets in.
#[test]
fn if_it_drips_its_symbols() {
    assert_eq!(seconds_until_the_honest_turn(100, true), Some(10));
}

/// In a crowd the regular calls are far apart, and the other providers believe that the chunk is on its way.
#[test]
fn the_boat_calls_for_the_chunk_again_at_once() {
    let (mut bench, second) = (Bench::new(), FLEET.publish(&FLEET.factory, one_file(&noise(1, 20_000))));
    let hello = Message::Hello(bench.node.ledger().digest());
    (2..300).for_each(|boat| bench.receive(BoatId(boat), Body::Messages(vec![hello.clone()])));
    bench.hear(&second.records[0]);
    bench.work(&[Lane::Records]);
    assert!(offer(&mut bench, LIAR, stream_id(second.release.id(), Part::Delta).chunk(0)));
    (0..20).for_each(|_| bench.wait(0.1));
    let is_call = |message: &Message| matches!(message.decode(), Some(unicast::Message::Needs { .. }));
    assert!(bench.take_said().iter().any(is_call));
}

#[test]
fn but_a_slow_provider_is_kept_while_there_is_no_other_and_the_log_says_so_once() {
    let (mut bench, second) = (Bench::new(), FLEET.publish(&FLEET.factory, one_file(&noise(1, 60_000))));
    bench.hear(&second.records[0]);
    bench.work(&[Lane::Records]);
    let chunk = stream_id(second.release.id(), Part::Delta).chunk(0);
    let mut taken = 0;
    for symbol in second.release.layout(Part::Delta).code(0).encode(&second.chunks[0].bytes, 0..30) {
        taken += u32::from(offer(&mut bench, HONEST, chunk));
        bench.receive(HONEST, Body::Symbol(chunk, symbol));
        (0..10).for_each(|_| bench.wait(0.1));
    }
    assert!(taken >= 25, "the chunk was on order after {taken} offers of 30");
    let is_warning =
        |it: &&Event| matches!(it, Event::SlowerThanRate { boat: HONEST, measured_bps: 9000..14_000, .. });
    assert_eq!(bench.events.iter().filter(is_warning).count(), 1, "{:?}", bench.events);
}
