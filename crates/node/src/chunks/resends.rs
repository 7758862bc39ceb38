//! How much of a stream a station has sent on one radio after sending it on another. Each radio counts its own repeats.

use driftnet_base::{BitSet, MAX_DATAGRAM, Radio, RadioNumber, Time};
use driftnet_transfer::{Layout, Stream};

/// The first radio sends nearly all once it has sent this share of the chunks that are held. On two equal radios it sends half.
const NEARLY_ALL: f64 = 0.75;
/// Until this many copies have been resent, that may be chance, or the further radio may only be starting.
const FEW_COPIES: f64 = 0.1;
/// The first radio is still sending for this many airtimes of a chunk after its last symbol. A relay sends one in every four.
const STILL_SENDING: u32 = 6;

#[derive(Default)]
pub(super) struct Resends {
    /// The chunks of which each radio has sent any symbol.
    sent: [BitSet; RadioNumber::MOST],
    symbols: u32,
    first_sent_at: Time,
}

impl Resends {
    /// Call for each symbol that is sent.
    pub fn note(&mut self, now: Time, radio: RadioNumber, chunk: u16) {
        if radio == RadioNumber::FIRST {
            self.first_sent_at = now;
        }
        self.sent[radio.index()].insert(chunk);
        let radios = self.sent.iter().filter(|sent| sent.contains(chunk)).count();
        self.symbols = self.symbols.saturating_add((radios > 1).into());
    }

    pub fn copies(&self, layout: &Layout) -> f64 {
        f64::from(self.symbols) / (f64::from(layout.chunks) * f64::from(layout.usual.needed)).max(1.0)
    }

    /// Whether the `first` radio keeps up with all that the station gets, so that the others can add only copies.
    pub fn first_sends_all(&self, now: Time, first: &Radio, stream: &Stream) -> bool {
        let chunk = first.airtime(MAX_DATAGRAM) * stream.layout.usual.needed.into();
        self.copies(&stream.layout) > FEW_COPIES
            && self.sent[RadioNumber::FIRST.index()].len() as f64 >= NEARLY_ALL * stream.have.len() as f64
            && now < self.first_sent_at + chunk * STILL_SENDING
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::{RadioKind, seconds};
    use driftnet_transfer::Code;

    use super::*;

    #[test]
    fn only_the_symbols_of_a_chunk_that_another_radio_has_sent_count() {
        let (code, radios) = (Code { needed: 2, length: 8 }, Vec::from_iter(RadioNumber::all()));
        let (layout, mut resends) = (Layout { chunks: 2, usual: code, last: code }, Resends::default());
        let copies = [(0, 0), (0, 0), (1, 1), (1, 0), (0, 0)].map(|(radio, chunk)| {
            resends.note(Time(0), radios[radio], chunk);
            resends.copies(&layout)
        });
        assert_eq!(copies, [0.0, 0.0, 0.0, 0.25, 0.5]);
    }

    #[test]
    fn the_first_radio_sends_all_only_while_it_keeps_up_and_goes_on() {
        let first = Radio { kind: RadioKind::Channel, bits_per_second: 2_000_000, share: 1.0 };
        let (code, mut resends) = (Code { needed: 100, length: 800 }, Resends::default());
        for radio in RadioNumber::all().take(2) {
            (0..400).for_each(|symbol| resends.note(Time(0), radio, symbol / 100));
        }
        let sends_all = |(held, second)| {
            let (layout, have) = (Layout { chunks: 20, usual: code, last: code }, BitSet::full(held));
            let stream = Stream { layout, is_delta: true, have, want: BitSet::default(), can_wait: false };
            resends.first_sends_all(Time(0) + seconds(second), &first, &stream)
        };
        assert_eq!([(5, 1), (6, 1), (5, 10)].map(sends_all), [true, false, false]);
    }
}
