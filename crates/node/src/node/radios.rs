//! The station's radios: what the driver says of each, and the way of a frame from one to the parts that read it.

use driftnet_base::{Radio, RadioNumber, Time};
use driftnet_release::BoatId;
use driftnet_transfer::{Config, Input, Strategy, SymbolId};

use super::Node;
use crate::{
    context::Proven,
    output::Output,
    reports::Reporter,
    track::Track,
    wire::{self, Body, Frame, Message},
};

/// One of a station's radios.
pub struct RadioSetup {
    pub number: RadioNumber,
    pub radio: Radio,
    pub strategy: Box<dyn Strategy>,
}

impl RadioSetup {
    /// The error says what is wrong with the `[transfer]` table.
    pub fn new(number: RadioNumber, radio: Radio, transfer: &Config) -> Result<Self, String> {
        Ok(Self { number, radio, strategy: transfer.build(radio.kind)? })
    }
}

impl Node {
    /// Call for each frame from the air, with the radio that heard it. That must be one of the station's.
    pub fn handle_frame(&mut self, now: Time, radio: RadioNumber, frame: &Frame) {
        self.cx.now = now;
        let (from, place) = (frame.sender, self.place_of(radio));
        // It is a recording, or two radios are bridged. This station's own frames may then come back to it.
        if frame.radio != radio {
            return self.interfaces[place].strays += 1;
        }
        // A frame in this boat's own name is a copy or a forgery.
        if from == self.cx.id {
            return self.cx.prover.turn_wary(now);
        }
        self.gossip.waking.heard_a_station(now);
        let (len, is_symbol) = (frame.body.datagram_size(), matches!(frame.body, Body::Symbol(..)));
        self.interfaces[place].heard_at = Some(now);
        self.interfaces[place].egress.heard(now, len, is_symbol);
        self.tell_strategy(place, Input::Frame { from, len, is_symbol });
        match &frame.body {
            Body::Symbol(chunk, symbol) if self.keyring().is_newest(frame) => {
                let Self { cx, interfaces, out, table, .. } = self;
                interfaces[place].egress.saw_symbol(now);
                interfaces[place].rate.hear_symbol(now, from, symbol.number, symbol.half);
                let of = table.handle_symbol(cx, interfaces, out, (place, from), *chunk, symbol);
                if symbol.half.is_none() || self.transfers[place].pairs.hear(from) {
                    let (xor, number, is_floor) = (symbol.xor, symbol.number, frame.is_floor);
                    let symbol = SymbolId { chunk: *chunk, xor, number, is_floor };
                    self.tell_strategy(place, Input::Symbol { from, symbol, of });
                }
            }
            Body::Messages(messages) if !wire::repeats_a_kind(messages) => {
                self.handle_messages(place, frame, messages)
            }
            _ => {}
        }
        if now >= self.transfers[place].strategy.deadline() {
            self.poll_strategy(place);
        }
    }

    /// Call when a datagram for one neighbour had to go to all, at so many `addresses`.
    pub fn note_sent_to_everyone(&mut self, now: Time, radio: RadioNumber, len: usize, addresses: usize) {
        let place = self.place_of(radio);
        self.interfaces[place].egress.went_to_everyone(now, len, addresses);
    }

    pub fn has_neighbours_on(&self, radio: RadioNumber) -> bool {
        self.interfaces[self.place_of(radio)].neighbours.count() > 0
    }

    pub(super) fn place_of(&self, radio: RadioNumber) -> usize {
        self.interfaces.place_of(radio).expect("a driver names only the radios in the node's settings")
    }

    fn handle_messages(&mut self, place: usize, frame: &Frame, messages: &[Message]) {
        let (now, from) = (self.cx.now, frame.sender);
        self.interfaces[place].heard(&self.cx, frame, messages);
        let proven = self.cx.prover.check(now, frame.radio, self.ledgers.trust(), self.cx.id, from, messages);
        self.keyring()
            .heeded(frame, messages)
            .for_each(|message| self.handle_message(place, from, proven, message));
        if self.tracks.iter().any(Track::is_in_a_hurry)
            && Reporter::has_way(&self.cx, self.interfaces.homeward(), &self.router)
        {
            // The boats behind this one may be as short of time, and need its way to shore.
            self.gossip.greet_soon(&mut self.cx);
            self.review_at = now;
        }
    }

    fn handle_message(&mut self, place: usize, from: BoatId, proven: Proven, message: &Message) {
        self.tracks.iter_mut().for_each(Track::note_company);
        self.overhear_for_checkpoints(place, from, message);
        self.overhear_for_pauses(place, from, message);
        let Self { cx, interfaces, out, ledgers, .. } = self;
        match message {
            _ if !cx.prover.heeds(cx.now, interfaces[place].number, proven, message) => {}
            Message::Transfer(payload) => self.tell_strategy(place, Input::Message { from, payload }),
            Message::Summary(signed) => self.hear_summary(signed),
            Message::AirOrder(passed) => self.hear_air_order(place, passed),
            Message::InHand(default, others) => self.hear_in_hand(from, *default, others),
            Message::Rate(word) => interfaces[place].hear_of_rate(cx, from, *word),
            Message::WantVouchers => self.transfers[place].vouching.asked(cx.now),
            Message::Voucher(voucher) => self.table.handle_voucher(cx.now, out, from, voucher),
            Message::Search(adverts) => self.with_each_track(|track, shared| {
                track.search.handle(shared.cx, shared.interfaces, shared.ledger, from, adverts)
            }),
            _ => {
                self.router.handle(cx, interfaces, out, ledgers, (place, from), message);
                if let Some(record) = self.gossip.handle(cx, interfaces, ledgers, (place, from), message) {
                    self.hear(record);
                }
                self.cross_if_ordered();
            }
        }
    }

    pub(super) fn tell_strategy(&mut self, place: usize, input: Input) {
        let Self { cx, interfaces, out, table, cache, .. } = self;
        self.transfers[place].handle(cx, &mut interfaces[place], out, table, cache, input);
    }

    pub(super) fn poll_strategy(&mut self, place: usize) {
        let Self { cx, interfaces, out, table, cache, .. } = self;
        self.transfers[place].poll(cx, &mut interfaces[place], out, table, cache);
    }

    pub(super) fn poll_strategies(&mut self) {
        (0..self.transfers.len()).for_each(|place| self.poll_strategy(place));
    }

    pub(super) fn pop_frame(&mut self) -> Option<Output> {
        self.interfaces.iter_mut().find_map(|interface| {
            let (radio, (to, datagram)) = (interface.number, interface.egress.pop_frame()?);
            Some(Output::Send { radio, to, datagram: datagram.for_radio(radio) })
        })
    }
}
