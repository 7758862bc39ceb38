//! What boats say to keep a schedule and elect its senders. Times are in microseconds. New kinds go at the end.

use std::time::Duration;

use driftnet_base::{BitSet, BoatId, Fraction, Position, StreamId, XorSet};
use serde::{Deserialize, Serialize};

use super::params_on_the_wire::Encoded;
use crate::Protocol;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    Beacon(Box<Beacon>),
    /// The delegates that I hear, as the gaps between their rising numbers.
    Neighbours(Vec<u16>),
    /// Goes with every hello. `reach` is the importance of all the delegates further from shore that I hear.
    Greeting {
        reach: u16,
        delegate: Option<Delegate>,
    },
    /// Answer at once. The times are on each boat's own clock.
    Ping {
        to: BoatId,
        sent: u32,
    },
    Pong {
        to: BoatId,
        sent: u32,
        heard: u32,
    },
    /// I queued a batch that ends with symbol `last`. A few of you, time it.
    TimeBatch {
        last: u16,
    },
    /// The batch's time for each symbol, and the share of the sender's symbols that arrived.
    Timing {
        to: BoatId,
        frame_time: u32,
        delivery: Fraction,
    },
    /// `sender`'s symbol for this slot came so many slots late.
    Backlog {
        sender: BoatId,
        slot: u16,
        late: u8,
    },
    /// Under a cap: this is queued behind my symbol for that slot. A few of you, say whether it came on time.
    AmILate {
        slot: u16,
    },
    OnTime {
        sender: BoatId,
        slot: u16,
    },
    /// After a beacon: what I expect to lack of the streams that ride in the schedule as guests, most urgent first.
    Guests(Vec<GuestNeeds>),
    /// Under a cap: I hear symbols in my rests. Whoever has a turn, in any schedule, pause it.
    Pause,
    /// After a beacon: the senders that the coordinator has chosen.
    Timetable(Timetable),
    /// A turn's symbols are falling in the rests between spells. From that turn's own sender: I have heeded this.
    Spill(Spill),
}

impl Protocol for Message {
    const ID: u8 = 2;
}

/// Sent in a control slot: what the sender needs, and who it believes will send in the next round.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Beacon {
    /// The [`Schedule::tag`] of the schedule that the sender keeps.
    pub tag: u8,
    /// The schedule's clock as this was sent, in [`Beacon::TICK`]s.
    pub clock: u64,
    pub is_delegate: bool,
    /// 2 from a boat with something to give, 1 from its neighbours, and 0 from any other.
    pub ttl: u8,
    /// Rounds since any boat is known to have had something to give.
    pub idle: u8,
    /// The share of this round's symbols that has arrived. Zero if there is no clear figure.
    pub delivery: Fraction,
    /// The delivery ratio in the worst place that the sender knows of, there or further from shore.
    pub worst_delivery: Fraction,
    /// What the sender expects to lack when this round ends.
    pub needs: Needs,
    pub own: Claim,
    /// The claims of the sender's neighbours, and of boats that its neighbours hear.
    pub one_hop: Vec<(BoatId, Claim)>,
    pub two_hop: Vec<(BoatId, Claim)>,
    /// If the sender has a turn in this round: how far off the nearest other winner is.
    pub gap: Option<Gap>,
    /// The schedule is described now and then, for boats that do not know it.
    pub schedule: Option<Schedule>,
}

impl Beacon {
    pub const TICK: u64 = 32;

    pub fn sent_at(&self) -> u64 {
        // Far beyond any real schedule, and far from overflow.
        self.clock.min(1 << 48) * Self::TICK
    }

    pub fn known_delivery(&self) -> Option<Fraction> {
        (self.delivery > Fraction::ZERO).then_some(self.delivery)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Needs {
    pub chunks: BitSet,
    /// The chunks among them that are nearest to whole, each with the symbols that are missing.
    pub partial: Vec<(u16, u16)>,
}

impl Needs {
    pub const MOST_PARTIAL: usize = 6;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GuestNeeds {
    pub stream: StreamId,
    /// No boat is known to be waiting for it.
    pub can_wait: bool,
    pub needs: Needs,
    /// The chunks that the sender lacks of all other deltas.
    pub queued: u16,
}

/// Senders that can bring each chunk to every boat in three rounds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timetable {
    /// The [`Schedule::tag`] of the schedule that it is for.
    pub tag: u8,
    /// The boats that each value of [`Params::phase`] favours, in place of those at that many hops.
    pub senders: [Vec<BoatId>; 3],
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spill {
    pub sender: BoatId,
    /// The slot since which its symbols have been late, and by how much on average.
    pub since: u16,
    pub late: u32,
    /// The spells that they were judged by: the period, and the symbols in each. A sender may be keeping others.
    pub spells: (u32, u32),
}

/// A bid for the next round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// The logarithm of the plan's utility. Zero for none.
    pub score: u16,
    /// The chunk that most of the round would go to, and those XORed with it.
    pub chunk: u16,
    pub xor: XorSet,
    pub state: ClaimState,
    /// Where the boat is, if it knows and has claimed.
    pub position: Option<Position>,
    /// With a claim: the metres within which radios defer to each other, by this boat's own trials. Zero for no sign of it.
    pub sense: u16,
}

impl Claim {
    /// The `chunk` of a claim for any guest.
    pub const GUEST: u16 = u16::MAX;
}

/// Whether a boat claims the round. The state takes one byte on the air.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct ClaimState {
    /// Rises with each change, so that the latest word counts. Zero is a mere bid, which was never claimed.
    pub revision: u8,
    pub is_claimed: bool,
}

impl From<u8> for ClaimState {
    fn from(byte: u8) -> Self {
        Self { revision: byte >> 1, is_claimed: byte & 1 == 1 }
    }
}

impl From<ClaimState> for u8 {
    fn from(state: ClaimState) -> Self {
        state.revision << 1 | u8::from(state.is_claimed)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delegate {
    /// The hops from shore for which the subtree was counted.
    pub hops: u8,
    pub subtree: Subtree,
    /// Whether the sender gets its chunks through one neighbour alone.
    pub has_one_feeder: bool,
    /// Whether some boat of the subtree is behind a lone relay.
    pub has_lone_relay: bool,
    /// Neighbours nearer to shore, and perhaps one as far out, which are to be delegates too.
    pub parents: Vec<BoatId>,
}

/// The delegates that are fed through the sender, itself included. Both figures are in sixteenths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Subtree {
    /// How many of those delegates fall to each of the sender's neighbours that is nearer to shore.
    pub share: u16,
    /// How much the sender's needs count for their sake.
    pub importance: u8,
}

/// How far apart two senders are. In metres if both have a position, and otherwise by overlap: the thousandths of one's
/// neighbours that do not hear the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap {
    pub is_in_metres: bool,
    pub width: u32,
}

impl Gap {
    pub(super) fn between(a: Position, b: Position) -> Self {
        Self { is_in_metres: true, width: a.distance_to(&b) as u32 }
    }
}

/// All that a boat must know to keep a schedule, besides its clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schedule {
    /// The host: the delta that the rounds are fitted to, or [`StreamId::NONE`] if the schedule was begun for a model.
    pub stream: StreamId,
    /// The boat that began the schedule, and alone sets its parameters.
    pub coordinator: BoatId,
    /// The least time that a beacon takes to arrive.
    pub latency: u32,
    /// When the lease ends at the coordinator, on the schedule's clock. Of two descriptions, the one that ends later
    /// counts.
    pub expires: u64,
    pub params: Params,
    /// A change, announced some rounds ahead.
    pub next: Option<Params>,
}

impl Schedule {
    /// Tells most schedules apart in one byte.
    pub fn tag(&self) -> u8 {
        let bytes = self.stream.0.to_le_bytes().into_iter().chain(self.coordinator.0.to_le_bytes());
        bytes.fold(0, |tag: u8, byte| tag.wrapping_mul(31).wrapping_add(byte))
    }
}

/// The shape of every round from a moment on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Params {
    /// When the first such round begins, on the schedule's clock.
    pub from: u64,
    /// How long a symbol holds the air.
    pub frame_time: u32,
    /// The longest that a beacon takes to arrive.
    pub delay: u32,
    /// The share of symbols that reach a usual listener.
    pub delivery: Fraction,
    /// How many symbols bring a whole chunk to nearly every listener.
    pub frames: u16,
    /// How much longer than expected any frame holds the air, however small it is.
    pub overhead: u16,
    /// The share of the time in which anything is sent. It is less than one only under a cap.
    pub duty: Fraction,
    /// `Some` if the cap's rests are frequent enough to serve other traffic too.
    pub short_rests: Option<ShortRests>,
    /// Whether the election's control slots are long ones.
    pub has_long_steps: bool,
    /// The hops from shore, modulo three, of the senders that the first of these rounds favours.
    pub phase: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShortRests {
    /// How often a rest begins.
    pub period: u32,
    /// How much the time that a symbol takes to arrive varies.
    pub jitter: u32,
}

impl Params {
    pub(super) fn frame_duration(&self) -> Duration {
        Duration::from_micros(self.frame_time.into())
    }

    /// Whether the schedule keeps a cap by common [rests](super::rests).
    pub(super) fn has_rests(&self) -> bool {
        self.duty < Fraction::ONE
    }
}
