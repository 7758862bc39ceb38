//! A usual schedule, its peers and a world to run in, for unit tests.

use std::time::Duration;

use driftnet_base::{
    BitSet, BoatId, ChunkId, ControlSlots, Fraction, Neighbours, Radio, RadioKind, Rng, Spells, StreamId,
    Time, seconds,
};

use super::{
    Beacon, Config, Needs, Params, Round, Schedule, limits::Limits, peer::Peer, timing::Timing,
    topology::Topology, utility::Utility,
};
use crate::{Air, Chunks, Class, Code, Context, Counters, Layout, Payload, Stream, SymbolId};

pub const RADIO: Radio = Radio { kind: RadioKind::Channel, bits_per_second: 2_000_000, share: 1.0 };
pub const SYMBOLS: u16 = 300;
pub const PARAMS: Params = Params {
    from: 0,
    frame_time: 6250,
    delay: 30_000,
    delivery: Fraction(204),
    frames: 400,
    overhead: 0,
    duty: Fraction::ONE,
    short_rests: None,
    has_long_steps: false,
    phase: None,
};
pub const SCHEDULE: Schedule = Schedule {
    stream: StreamId(1),
    coordinator: BoatId::SHORE,
    latency: 20_000,
    expires: 60_000_000,
    params: PARAMS,
    next: None,
};

/// Another delta of the same size, which is held if the first is.
pub const TWIN: StreamId = StreamId(2);

/// The round of the schedule that its clock is in at `now`.
pub(super) fn round_at(schedule: Schedule, now: u64) -> Round {
    Round::at(&Config::default(), &schedule, now).unwrap()
}

pub(super) fn limits(radio: Radio) -> Limits {
    Limits::new(&radio, &Config::default(), SYMBOLS)
}

/// The timing of a boat that joins the usual schedule as it begins.
pub(super) fn joined(cx: &Context) -> Timing {
    Timing::join(cx.now, Config::default(), SCHEDULE, limits(cx.radio), &Beacon::default()).unwrap()
}

/// For a boat that holds all ten chunks of the delta.
pub(super) fn utility() -> Utility {
    let code = Code { needed: SYMBOLS, length: 8 * SYMBOLS };
    let layout = Layout { chunks: 10, usual: code, last: code };
    let stream =
        Stream { layout, is_delta: true, have: BitSet::full(10), want: BitSet::default(), can_wait: false };
    Utility::new(Time(0), Config::default(), &stream, PARAMS)
}

/// A neighbour that `hears` these boats, and has said that it `lacks` these chunks.
pub(super) fn peer(id: u16, hears: &[u16], lacks: &[u16]) -> Peer {
    let mut peer = Peer::new(BoatId(id));
    peer.hears = hears.iter().copied().collect();
    let needs = Needs { chunks: lacks.iter().copied().collect(), partial: Vec::new() };
    peer.hear(&Beacon { needs, is_delegate: true, ..Beacon::default() }, &utility());
    peer
}

pub(super) fn topology(peers: impl IntoIterator<Item = Peer>) -> Topology {
    let mut topology = Topology::default();
    for peer in peers {
        let id = peer.id;
        *topology.entry(id) = peer;
    }
    topology
}

/// All that a [`Context`] is made of, for a boat that lacks the whole delta.
pub(crate) struct World {
    pub now: Time,
    pub id: BoatId,
    pub radio: Radio,
    pub spells: Option<Spells>,
    pub restraint: Option<crate::Restraint>,
    pub is_wary: bool,
    pub neighbours: Neighbours,
    pub air: Sent,
    pub counters: Counters,
    rng: Rng,
    pub delta: Stream,
}

impl World {
    pub fn new(id: u16) -> Self {
        let delta = Stream {
            layout: utility().layout,
            is_delta: true,
            have: BitSet::default(),
            want: BitSet::full(10),
            can_wait: false,
        };
        let (now, air, counters) = Default::default();
        let id = BoatId(id);
        let (radio, neighbours) = (RADIO, Neighbours::new(id));
        Self {
            now,
            id,
            radio,
            spells: None,
            restraint: None,
            is_wary: false,
            neighbours,
            air,
            counters,
            rng: Rng::with_seed(1),
            delta,
        }
    }

    /// One that is too large to be a guest.
    pub fn hold_a_delta(&mut self) {
        (self.delta.layout.chunks, self.delta.have, self.delta.want) =
            (64, BitSet::full(64), BitSet::default());
    }

    pub fn cx(&mut self) -> Context<'_> {
        let Self { now, id, radio, spells, restraint, is_wary, neighbours, air, counters, rng, delta } = self;
        Context {
            now: *now,
            id: *id,
            radio: *radio,
            spells: *spells,
            sole_spells: None,
            restraint: *restraint,
            position: None,
            is_wary: *is_wary,
            wall_clock_lead: None,
            rng,
            neighbours,
            chunks: delta,
            air,
            counters,
        }
    }
}

impl Chunks for Stream {
    fn stream(&self, id: StreamId) -> Option<&Stream> {
        [SCHEDULE.stream, TWIN].contains(&id).then_some(self)
    }

    fn wanted(&self) -> &[StreamId] {
        &[SCHEDULE.stream]
    }

    fn is_serving(&self) -> bool {
        true
    }

    fn received(&self, _: ChunkId) -> u16 {
        0
    }

    fn is_banned(&self, _: BoatId) -> bool {
        false
    }
}

/// The delta of a station whose first radio is the usual one.
pub(crate) struct BesideTheFirst(pub Stream);

impl Chunks for BesideTheFirst {
    fn stream(&self, id: StreamId) -> Option<&Stream> {
        self.0.stream(id)
    }

    fn wanted(&self) -> &[StreamId] {
        self.0.wanted()
    }

    fn is_serving(&self) -> bool {
        true
    }

    fn received(&self, _: ChunkId) -> u16 {
        0
    }

    fn is_banned(&self, _: BoatId) -> bool {
        false
    }

    fn first_radio(&self) -> Option<Radio> {
        Some(RADIO)
    }
}

/// Air that keeps the messages that it is given.
#[derive(Default)]
pub(crate) struct Sent(pub Vec<Payload>, pub SymbolAir);

/// By default it is always free.
#[derive(Default)]
pub(crate) struct SymbolAir {
    pub sent: u32,
    pub room_at: Time,
    pub limit: Option<f64>,
    pub clear_at: Time,
}

impl Air for Sent {
    fn send(&mut self, _: Class, _: Option<BoatId>, messages: Vec<Payload>) {
        self.0.extend(messages);
    }

    fn prepare(&mut self, _: SymbolId) -> bool {
        true
    }

    fn send_symbol(&mut self, _: Option<BoatId>, _: SymbolId) -> u32 {
        self.1.sent += 1;
        1
    }

    fn idle_at(&self) -> Time {
        Time(0)
    }

    fn room_at(&self) -> Time {
        self.1.room_at
    }

    fn limit(&self) -> f64 {
        self.1.limit.unwrap_or(1.0)
    }

    fn clear_at(&self) -> Time {
        self.1.clear_at
    }

    fn next_slot(&mut self) -> Time {
        Time(0)
    }

    fn is_quiet_period(&self) -> bool {
        false
    }

    fn period(&self, _: Class, _: usize) -> Duration {
        seconds(1)
    }

    fn has_control_slots(&self) -> bool {
        false
    }

    fn hush(&mut self, _: Time) {}

    fn set_control_slots(&mut self, _: Option<ControlSlots>) {}
}
