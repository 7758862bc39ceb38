//! The node's side of a [`Strategy`]: it calls the strategy, and does what that asks for.
//!
//! This is the only place where a symbol is sent, and it sends none but those of chunks that the table offers.

use std::time::Duration;

use driftnet_base::{BoatId, ChunkId, Radio, RadioNumber, Rng, StreamId, Time};
use driftnet_release::{Symbol, Verified};
use driftnet_transfer::{
    self as transfer, Air, ControlSlots, Counters, Input, Payload, SlowLink, Strategy, Stripe, SymbolId,
};

use super::{ChunkTable, encode_cache::EncodeCache, pairs::Pairs, stripes::Stripes, vouching::Vouching};
use crate::{
    air::{Class, Egress, Fate, Interface, TrueRate},
    context::Context,
    output::{Event, Outputs},
    wire::{Mark, Message, RateWord},
};

/// There is one for each radio.
pub(crate) struct Transfer {
    pub strategy: Box<dyn Strategy>,
    pub counters: Counters,
    pub vouching: Vouching,
    pub stripes: Stripes,
    pub pairs: Pairs,
    /// The strategy has a generator of its own, so that a change to the strategy does not alter what the rest of the
    /// node draws.
    rng: Rng,
}

impl Transfer {
    pub fn new(strategy: Box<dyn Strategy>, vouching: Vouching, stripes: Stripes, rng: Rng) -> Self {
        Self { strategy, counters: Counters::default(), vouching, stripes, pairs: Pairs::default(), rng }
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        out: &mut Outputs,
        table: &mut ChunkTable,
        cache: &mut EncodeCache,
        input: Input,
    ) {
        self.call(cx, interface, out, (table, cache), |strategy, cx| strategy.handle(cx, input));
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        out: &mut Outputs,
        table: &mut ChunkTable,
        cache: &mut EncodeCache,
    ) {
        self.call(cx, interface, out, (table, cache), |strategy, cx| strategy.poll(cx));
    }

    fn call(
        &mut self,
        cx: &mut Context,
        interface: &mut Interface,
        out: &mut Outputs,
        (table, cache): (&mut ChunkTable, &mut EncodeCache),
        call: impl FnOnce(&mut dyn Strategy, &mut transfer::Context),
    ) {
        let Self { strategy, counters, vouching, stripes, rng, .. } = self;
        let position = cx.position();
        let is_wary = cx.prover.is_wary(cx.now, interface.number);
        let (now, id, wall_clock_lead) = (cx.now, cx.id, cx.wall_clock_lead);
        // A neighbour that is verifying takes only whole symbols, since only those are vouched for.
        interface.egress.sends_halves = interface.may_send_halves() && !vouching.is_asked(now);
        let (spells, restraint) = (interface.spells(), interface.restraint());
        let sole_spells = spells.and(interface.yielding.sole_spells);
        let Interface { radio, ref neighbours, ref mut egress, ref mut rate, .. } = *interface;
        let has_spells = spells.is_some();
        let mut air = Sender { cx, egress, rate, has_spells, out, table, cache, vouching, sent: Vec::new() };
        let chunks = &TableView { table, stripes, radio: interface.number, now };
        call(
            &mut **strategy,
            &mut transfer::Context {
                now,
                id,
                radio,
                spells,
                sole_spells,
                restraint,
                position,
                is_wary,
                wall_clock_lead,
                rng,
                neighbours,
                chunks,
                air: &mut air,
                counters,
            },
        );
        air.sent.into_iter().for_each(|chunk| table.note_sent(now, interface.number, chunk));
        if strategy.take_suspicion() {
            cx.prover.turn_wary(now);
        }
        strategy.take_slow_rate().into_iter().for_each(|rate| interface.rate.note_finding(rate));
        if let Some(SlowLink { provider, bits_per_second }) = strategy.take_slow_link() {
            let (measured_bps, configured_bps) = (bits_per_second, radio.bits_per_second);
            out.event(Event::SlowerThanRate { boat: provider, measured_bps, configured_bps });
        }
    }
}

impl ChunkTable {
    /// Call for each symbol.
    fn note_sent(&mut self, now: Time, radio: RadioNumber, chunk: ChunkId) {
        if self.priority.one_at_a_time {
            self.priority.sent(now, chunk.stream);
        }
        self.streams
            .get_mut(&chunk.stream)
            .into_iter()
            .for_each(|it| it.resends.note(now, radio, chunk.number));
    }
}

/// What a strategy may read of the table.
struct TableView<'a> {
    table: &'a ChunkTable,
    stripes: &'a Stripes,
    radio: RadioNumber,
    now: Time,
}

impl transfer::Chunks for TableView<'_> {
    fn stream(&self, id: StreamId) -> Option<&transfer::Stream> {
        self.table.streams.get(&id).map(|stream| &stream.state)
    }

    fn wanted(&self) -> &[StreamId] {
        self.table.priority.streams()
    }

    fn backlog(&self) -> usize {
        self.table.streams.values().filter(|it| it.state.is_delta).map(|it| it.state.want.len()).sum()
    }

    fn is_serving(&self) -> bool {
        self.table.is_serving
    }

    fn received(&self, chunk: ChunkId) -> u16 {
        self.table.reassembly.count(chunk)
    }

    fn stripe_with(&self, boat: BoatId) -> Stripe {
        self.stripes.with(boat)
    }

    fn first_radio(&self) -> Option<Radio> {
        self.stripes.first
    }

    fn resent(&self, id: StreamId) -> f64 {
        self.table.streams.get(&id).map_or(0.0, |stream| stream.resends.copies(&stream.state.layout))
    }

    fn first_radio_sends_all(&self, id: StreamId) -> bool {
        let stream = self.table.streams.get(&id).filter(|_| self.radio != RadioNumber::FIRST);
        stream
            .zip(self.stripes.first)
            .is_some_and(|(it, first)| it.resends.first_sends_all(self.now, &first, &it.state))
    }

    fn is_outpaced(&self) -> bool {
        self.stripes.is_outpaced()
    }

    fn is_banned(&self, boat: BoatId) -> bool {
        self.table.verifying.bans(self.now, boat)
    }
}

/// How a strategy reaches the air.
struct Sender<'a> {
    cx: &'a mut Context,
    egress: &'a mut Egress,
    rate: &'a mut TrueRate,
    has_spells: bool,
    out: &'a mut Outputs,
    table: &'a ChunkTable,
    cache: &'a mut EncodeCache,
    vouching: &'a mut Vouching,
    sent: Vec<ChunkId>,
}

impl Sender<'_> {
    fn symbol(&mut self, id: SymbolId) -> Option<Verified<Symbol>> {
        let stream = self.table.streams.get(&id.chunk.stream).filter(|_| self.table.is_serving)?;
        let is_held = id.xor.with(id.chunk.number).all(|number| stream.state.have.contains(number));
        is_held.then(|| self.cache.get(self.cx.now, self.out, stream, id))?
    }

    /// Only a schedule's symbols go in spells.
    fn fate(&mut self, id: SymbolId) -> Fate {
        if !self.has_spells || !self.egress.has_control_slots() || id.is_floor {
            return Fate::Sent(None);
        }
        self.rate.offer(self.cx, id.number)
    }

    fn send_mark(&mut self, mark: Option<Mark>) {
        if let Some(mark) = mark {
            self.egress.send(self.cx, Class::Control, None, &[Message::Rate(RateWord::Mark(mark))]);
        }
    }
}

impl Air for Sender<'_> {
    fn send(&mut self, class: transfer::Class, to: Option<BoatId>, messages: Vec<Payload>) {
        let messages: Vec<_> = messages.into_iter().map(Message::Transfer).collect();
        self.egress.send(self.cx, egress_class(class), to, &messages);
    }

    fn prepare(&mut self, symbol: SymbolId) -> bool {
        self.symbol(symbol).is_some()
    }

    fn send_symbol(&mut self, to: Option<BoatId>, id: SymbolId) -> u32 {
        let Some(symbol) = self.symbol(id) else { return 0 };
        let voucher = self.vouching.voucher_before(self.cx.now, self.cache, to, id);
        if let Some(voucher) = &voucher {
            self.egress.send(self.cx, Class::Control, to, std::slice::from_ref(voucher));
            self.rate.break_chain();
        }
        if let Fate::Sent(mark) = self.fate(id) {
            self.send_mark(mark.filter(|it| it.is_ahead));
            self.egress.send_symbol(self.cx, to, id.chunk, &symbol, id.is_floor);
            self.send_mark(mark.filter(|it| !it.is_ahead));
            self.sent.push(id.chunk);
        }
        1 + u32::from(voucher.is_some())
    }

    fn idle_at(&self) -> Time {
        self.egress.idle_at()
    }

    fn room_at(&self) -> Time {
        self.egress.room_at(self.cx.now)
    }

    fn limit(&self) -> f64 {
        self.egress.limit()
    }

    fn true_rate(&self) -> Option<u64> {
        self.rate.if_slower()
    }

    fn clear_at(&self) -> Time {
        self.egress.clear_at(self.cx.now)
    }

    fn next_slot(&mut self) -> Time {
        self.egress.next_slot(self.cx.now, false)
    }

    fn is_quiet_period(&self) -> bool {
        self.egress.is_quiet_period(self.cx.now)
    }

    fn period(&self, class: transfer::Class, len: usize) -> Duration {
        self.egress.period(self.cx.now, egress_class(class), len)
    }

    fn set_control_slots(&mut self, slots: Option<ControlSlots>) {
        self.egress.set_control_slots(slots);
    }

    fn has_control_slots(&self) -> bool {
        self.egress.has_control_slots()
    }

    fn hush(&mut self, until: Time) {
        self.egress.hushed_until = until;
    }
}

fn egress_class(class: transfer::Class) -> Class {
    match class {
        transfer::Class::Control => Class::Control,
        transfer::Class::Beacon => Class::Beacon,
        transfer::Class::Advert => Class::Advert,
        transfer::Class::Background => Class::Background,
    }
}
