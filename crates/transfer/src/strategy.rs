//! What a strategy is, what it is told, and all that it can do.

use std::{sync::Arc, time::Duration};

use driftnet_base::{
    BoatId, ChunkId, ControlSlots, MAX_DATAGRAM, Neighbours, Position, Radio, Rng, Spells, Time, crowd,
};

use crate::{Chunks, Counters, Payload, Protocol, SymbolId};

/// The longest that a symbol waits for air with no control slot in it.
const MAX_SLOT_WAIT: Duration = Duration::from_secs(2);

/// One way to move chunks between neighbours.
///
/// The node calls [`handle`](Self::handle) as things happen. It calls [`poll`](Self::poll) at the
/// [`deadline`](Self::deadline), after [`Input::Changed`], and whenever symbols have become ready to send.
pub trait Strategy: Send {
    fn handle(&mut self, cx: &mut Context, input: Input);

    fn poll(&mut self, cx: &mut Context);

    /// When `poll` is next due. After a `poll` it must lie in the future.
    fn deadline(&self) -> Time;

    /// A small message to go with each regular hello.
    fn greeting(&self, _neighbours: &Neighbours) -> Option<Payload> {
        None
    }

    /// Whether the strategy has seen a sign of a liar since this was last called. The whole fleet then turns
    /// [wary](Context::is_wary) for a while.
    fn take_suspicion(&mut self) -> bool {
        false
    }

    /// Whether one stream takes all of the air. If so, the node wants no stream while a more urgent one is moving.
    fn moves_one_stream_at_a_time(&self) -> bool {
        false
    }

    /// What a byte of a whole model costs to fetch, in bytes of a delta.
    fn model_cost(&self) -> u64 {
        1
    }

    /// The share of the time in which this boat's chunks can come, if it is fed by a schedule that is slower than its own would be.
    fn slower_share(&self, _cx: &Context) -> Option<f64> {
        None
    }

    /// When the next of these spells would end, if senders nearby may be keeping to a common clock.
    fn spell_ends_at(&self, _now: Time, _spells: Spells) -> Option<Time> {
        None
    }

    /// A link that has just been found to be far slower than the radio's configured rate.
    fn take_slow_link(&mut self) -> Option<SlowLink> {
        None
    }

    /// The bits a second that the radio has been found to carry, if that has long been far under its configured rate.
    fn take_slow_rate(&mut self) -> Option<u64> {
        None
    }

    /// At a shore: what the boats have last reported of where they are. It replaces any earlier map.
    fn set_map(&mut self, _map: Arc<[Whereabouts]>) {}

    /// At a shore: whether the whole fleet will keep a schedule that is begun here. That is so if no other station gets releases
    /// by the backhaul, and no boat's daemon is older than 0.5.0.
    fn set_leads_the_fleet(&mut self, _leads: bool) {}

    /// The share of the time in which a schedule that began here would send, if it would keep these `spells` and the radio's cap by
    /// one set of rests.
    fn duty_with_short_rests(&self, _radio: &Radio, _spells: Spells, _sole: SoleSpells) -> Option<f64> {
        None
    }
}

/// One boat on shore's map.
pub struct Whereabouts {
    pub boat: BoatId,
    pub position: Option<Position>,
    /// How far the boat is from shore.
    pub hops: u8,
    /// A few of the stations in its range.
    pub neighbours: Vec<BoatId>,
}

pub struct SlowLink {
    pub provider: BoatId,
    /// What this station has been receiving, from all providers.
    pub bits_per_second: u64,
}

/// Any boat of the fleet can send anything, and under any name unless the fleet is wary. So no input may cause a
/// panic, or an unbounded wait.
#[derive(Clone, Copy)]
pub enum Input<'a> {
    /// A frame of so many bytes was heard, whatever it holds. This comes before its contents.
    Frame {
        from: BoatId,
        len: usize,
        is_symbol: bool,
    },
    Message {
        from: BoatId,
        payload: &'a Payload,
    },
    /// A symbol was heard, and the node has already kept it if it was of use. The symbol is `of` that chunk once the
    /// chunks that this boat holds are taken out. It is of none if two are left, or if it cannot be trusted yet.
    /// Any two [halves](driftnet_base::Half) from one sender count as a symbol, with the number of the later.
    Symbol {
        from: BoatId,
        symbol: SymbolId,
        of: Option<ChunkId>,
    },
    /// What is held or wanted may have changed. This also comes about once a second.
    Changed,
}

/// How an operator's order holds deliveries back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restraint {
    Cap,
    Pause,
}

/// The spells that other traffic calls for, as they would be with no cap's rests around them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SoleSpells {
    pub short: Spells,
    /// `Some` if every gate within two hops works.
    pub gated: Option<Spells>,
}

/// The world as a strategy sees it.
pub struct Context<'a> {
    pub now: Time,
    pub id: BoatId,
    /// Its share is the config's fixed cap. See [`limited`](Self::limited) for the share that varies.
    pub radio: Radio,
    /// The spells that a schedule's sender must keep to, while there is other traffic.
    pub spells: Option<Spells>,
    /// Under a cap: those that would do if they were the only ones.
    pub sole_spells: Option<SoleSpells>,
    /// The operator's order, if one holds deliveries back. The spells allow for it.
    pub restraint: Option<Restraint>,
    /// Where this boat is, if it has had a fix in the last ten seconds.
    pub position: Option<Position>,
    /// Whether the node is signing the strategy's messages, and passing on only those that their sender has signed.
    pub is_wary: bool,
    /// How far the host's wall clock is ahead of `now`, in microseconds, if it has been read. It may be wrong by any amount.
    pub wall_clock_lead: Option<u64>,
    /// The only source of randomness, so that a seed replays a run.
    pub rng: &'a mut Rng,
    pub neighbours: &'a Neighbours,
    pub chunks: &'a dyn Chunks,
    pub air: &'a mut dyn Air,
    pub counters: &'a mut Counters,
}

impl Context<'_> {
    /// The radio, with the current [limit](Air::limit) as its share, at its [true rate](Air::true_rate).
    pub fn limited(&self) -> Radio {
        let bits_per_second = self.air.true_rate().unwrap_or(self.radio.bits_per_second);
        Radio { share: self.air.limit().min(self.radio.share), bits_per_second, ..self.radio }
    }

    /// How many times longer the station's first radio takes over a frame than this one, and at least 1. Chunks may have to
    /// cross a strait that only the first spans, so a quicker radio must wait as long for them.
    pub(crate) fn patience(&self) -> f64 {
        let slower = |it: Radio| it.airtime(MAX_DATAGRAM).div_duration_f64(self.radio.airtime(MAX_DATAGRAM));
        self.chunks.first_radio().map_or(1.0, slower).max(1.0)
    }

    /// The world for a sender that treats the current limit just as it would a cap.
    pub(crate) fn within_limit(&mut self) -> Context<'_> {
        Context { radio: self.limited(), air: self.air, rng: self.rng, counters: self.counters, ..*self }
    }

    /// Sends one message at once, to every boat in range.
    pub fn broadcast(&mut self, message: &impl Protocol) {
        self.air.send(Class::Control, None, vec![Payload::new(message)]);
    }

    /// A random moment between `least` and `most` from now.
    pub fn between(&mut self, least: Duration, most: Duration) -> Time {
        self.now.between(self.rng, least, most)
    }

    /// When a symbol that has been `due` since then may go, clear of the control slots. `planned` is the last answer.
    ///
    /// On a slow radio no spell is long enough for a symbol and its margins. So one that has waited for long goes as the
    /// next spell begins.
    pub(crate) fn clear_air_at(&self, due: Time, planned: Time) -> Time {
        let has_waited = self.now >= (due + MAX_SLOT_WAIT).max(planned) && !self.air.is_quiet_period();
        if has_waited { self.now } else { self.air.clear_at() }
    }

    /// Whether this boat is one of about `quota` neighbours that say a thing which they all could.
    pub fn speaks(&mut self, quota: f64) -> bool {
        crowd::speaks(self.rng, quota, self.neighbours.crowd())
    }
}

/// A strategy's way onto the air. The node's egress is behind it, and puts rollbacks first.
pub trait Air {
    /// Sends messages in one frame, to one neighbour or to all. On a shared channel everyone hears it either way.
    /// They must fit in a frame, and a receiver heeds only the first message of each kind.
    fn send(&mut self, class: Class, to: Option<BoatId>, messages: Vec<Payload>);

    /// Whether the symbol is ready to send. If not, it is made ready with those that follow it, and `poll` is called.
    fn prepare(&mut self, symbol: SymbolId) -> bool;

    /// Sends a symbol at once, if it is ready. Returns the frames that took: none, one, or two with a voucher. Its two
    /// halves count as one, since the spells allow for them.
    ///
    /// The node does not hold a symbol back. The strategy must wait for [`idle_at`](Self::idle_at), which keeps the
    /// radio's queue short and allows for any cap, and for [`clear_at`](Self::clear_at), which lets a rollback through.
    fn send_symbol(&mut self, to: Option<BoatId>, symbol: SymbolId) -> u32;

    /// When the radio's queue, which nobody can see, should be empty.
    fn idle_at(&self) -> Time;

    /// When a symbol may next be sent without running into a control slot, or into the air left to a rollback.
    fn clear_at(&self) -> Time;

    /// When the [limit](Self::limit) next has room for a delivery outside a schedule, after all that this station has heard,
    /// and on a channel has sent. A liar can put that off for ever, so no wait for it may be unbounded.
    fn room_at(&self) -> Time;

    /// The share of the radio's time that deliveries may take just now: the least of the cap, the room that is left for
    /// other traffic, and any operator's order.
    fn limit(&self) -> f64;

    /// The radio's bits a second, if the node has found it to be slower than stated.
    fn true_rate(&self) -> Option<u64> {
        None
    }

    /// A moment in the next control slot that is open to all, or now if there is none.
    fn next_slot(&mut self) -> Time;

    /// Whether the air is being left to a rollback. No symbol may be sent meanwhile.
    fn is_quiet_period(&self) -> bool;

    /// How long each boat should leave between frames of this class and length, for all its neighbours together to
    /// keep to the class's share of the air.
    fn period(&self, class: Class, len: usize) -> Duration;

    /// Tells the rest of the node when it can be heard. `None` means at any time.
    fn set_control_slots(&mut self, slots: Option<ControlSlots>);

    fn has_control_slots(&self) -> bool;

    /// Holds back hellos and all reports but alarms, until then or until there are control slots.
    fn hush(&mut self, until: Time);
}

/// How urgent a strategy's message is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Goes at once. The strategy paces these itself.
    Control,
    /// Goes at once, and carries along whatever has been waiting for a beacon.
    Beacon,
    /// Goes at once, unless there are control slots. It then waits for the next beacon, and replaces any earlier
    /// message of its kind.
    Advert,
    /// Goes as an advert does, but has a far smaller share of the air.
    Background,
}
