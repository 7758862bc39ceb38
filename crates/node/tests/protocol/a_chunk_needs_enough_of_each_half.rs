//! Whole symbols and halves can be mixed freely, and a wrong half is found as a wrong symbol is.

use crate::bench::{
    Bench, FLEET,
    fleet::{noise, one_file},
};
use driftnet_node::{Event, wire::*};
use driftnet_release::{BoatId, Half, Part, Symbol};
use driftnet_store::Lane;

/// A boat that wants a delta of one chunk.
struct Listener {
    bench: Bench,
    chunk: ChunkId,
    symbols: Vec<Symbol>,
    needed: usize,
}

impl Listener {
    fn new() -> Self {
        let (mut bench, second) = (Bench::new(), FLEET.publish(&FLEET.factory, one_file(&noise(1, 20_000))));
        bench.hear(&second.records[0]);
        bench.work(&Lane::ALL);
        let (chunk, code) = (
            stream_id(second.release.id(), Part::Delta).chunk(0),
            second.release.layout(Part::Delta).code(0),
        );
        let symbols = code.encode(&second.chunks[0].bytes, 0..code.length());
        Self { bench, chunk, symbols, needed: code.needed().into() }
    }

    fn hear(&mut self, symbol: Symbol) {
        self.bench.receive(BoatId(2), Body::Symbol(self.chunk, symbol));
        self.bench.work(&Lane::ALL);
    }

    fn hear_all(&mut self, numbers: std::ops::Range<usize>, half: Option<Half>) {
        for number in numbers {
            let symbol = self.symbols[number].clone();
            self.hear(half.and_then(|half| symbol.only(half)).unwrap_or(symbol));
        }
    }

    fn has_the_delta(&self) -> bool {
        self.bench.events.iter().any(|event| matches!(event, Event::Delivered { .. }))
    }

    fn asks_for_vouchers(&mut self) -> bool {
        self.bench.take_said().contains(&Message::WantVouchers)
    }
}

#[test]
fn the_halves_may_have_any_numbers_and_whole_symbols_make_up_either() {
    let mut boat = Listener::new();
    let needed = boat.needed;
    boat.hear_all(0..2 * needed, Some(Half::First));
    boat.hear_all(needed..needed + 4, Some(Half::Second));
    // Four of these are of no use, since their second halves have come.
    boat.hear_all(needed..2 * needed - 1, None);
    assert!(!boat.has_the_delta());
    boat.hear_all(0..1, None);
    assert!(boat.has_the_delta() && !boat.asks_for_vouchers());
}

#[test]
fn a_half_that_differs_from_the_same_half_or_from_the_whole_makes_a_boat_verify() {
    let verifies = |(held, other, is_wrong): (Option<Half>, Half, bool)| {
        let mut boat = Listener::new();
        boat.hear_all(0..1, held);
        let half = boat.symbols[usize::from(is_wrong)].only(other).unwrap();
        boat.hear(Symbol { number: 0, ..half });
        boat.asks_for_vouchers()
    };
    let [first, second] = Half::BOTH;
    let cases = [
        (None, second, true),
        (Some(first), first, true),
        (None, first, false),
        (Some(first), second, false),
    ];
    assert_eq!(cases.map(verifies), [true, true, false, false]);
}

#[test]
fn a_wrong_half_spoils_its_chunk_and_then_no_half_is_taken() {
    let mut boat = Listener::new();
    let needed = boat.needed;
    boat.hear(Symbol { number: 0, ..boat.symbols[1].only(Half::First).unwrap() });
    for _ in 0..2 {
        Half::BOTH.into_iter().for_each(|half| boat.hear_all(1..needed + 1, Some(half)));
    }
    assert!(boat.asks_for_vouchers() && !boat.has_the_delta());
}
