//! What boats on a shared channel say to keep a beat and elect its senders. Times are in microseconds.

use driftnet_release::{BitSet, BoatId, XorSet};
use serde::{Deserialize, Serialize};

use super::{Fraction, StreamId};

/// Said in a silence: what the sender needs, and who it believes will send in the next round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ballot {
    /// [`Beat::tag`] of the beat that the sender keeps.
    pub tag: u8,
    /// The beat's clock as this was sent, in [`Ballot::TICK`]s.
    pub clock: u64,
    /// Hops to spare before the beat stops mattering: 2 from a boat with something to give, 1 from its neighbours.
    pub warmth: u8,
    /// Rounds since any boat is known to have had something to give.
    pub idle: u8,
    /// The share of the last round's symbols that arrived. Zero if there is no clear figure.
    pub delivery: Fraction,
    /// The same in the worst place that the sender knows of, there or further from shore.
    pub weather: Fraction,
    /// What the sender expects to lack when this round ends.
    pub needs: Needs,
    pub own: Claim,
    /// The claims of the sender's neighbours, and of boats further off.
    pub echoes: Vec<(BoatId, Claim)>,
    pub rumours: Vec<(BoatId, Claim)>,
    pub lesson: Option<Lesson>,
    /// Now and then, for boats that are new to it.
    pub beat: Option<Beat>,
}

impl Ballot {
    pub const TICK: u64 = 32;

    pub fn sent_at(&self) -> u64 {
        // Far beyond any real beat, and far from overflow.
        self.clock.min(1 << 48) * Self::TICK
    }

    pub fn known_delivery(&self) -> Option<Fraction> {
        (self.delivery > Fraction::ZERO).then_some(self.delivery)
    }
}

/// The boats that are fed through the sender, itself included. Both figures are in sixteenths.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Following {
    /// How many of them fall to each of its neighbours that is nearer to shore.
    pub share: u16,
    /// How much its needs count for their sake.
    pub importance: u8,
}

impl Following {
    pub const ONE: u8 = 16;
}

/// How much two senders' neighbours may overlap, and how many rounds ago a sender found that out.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lesson {
    pub limit: Fraction,
    pub age: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Needs {
    pub chunks: BitSet,
    /// The chunks among them that are nearest to whole, with the symbols missing.
    pub partial: Vec<(u16, u16)>,
}

/// A bid for the next round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// The logarithm of the good that it would do. Zero for none.
    pub score: u16,
    /// The chunk that most of the round would go to, and those blended with it.
    pub chunk: u16,
    pub xor: XorSet,
    /// Rises with each change. Zero is only a bid, odd is a claim, even is a claim withdrawn.
    pub revision: u8,
}

impl Claim {
    pub fn is_made(&self) -> bool {
        self.revision % 2 == 1
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Beat {
    /// What its rounds carry.
    pub stream: StreamId,
    /// The boat that began it, and alone sets its tempo.
    pub conductor: BoatId,
    /// The least time that a ballot takes to arrive.
    pub latency: u32,
    /// When it ends, on its own clock, unless the conductor renews it. Of two descriptions the later counts.
    pub expires: u64,
    pub tempo: Tempo,
    /// A change, announced some rounds ahead.
    pub next: Option<Tempo>,
}

impl Beat {
    /// Tells most beats apart in one byte.
    pub fn tag(&self) -> u8 {
        let bytes = self.stream.0.to_le_bytes().into_iter().chain(self.conductor.0.to_le_bytes());
        bytes.fold(0, |tag: u8, byte| tag.wrapping_mul(31).wrapping_add(byte))
    }
}

/// The shape of every round from a moment on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tempo {
    /// On the beat's clock.
    pub from: u64,
    /// How long a symbol holds the air.
    pub frame_time: u32,
    /// The longest that a ballot takes to arrive.
    pub delay: u32,
    /// The share of symbols that reach a usual listener.
    pub delivery: Fraction,
    /// How many symbols bring a whole chunk to nearly every listener.
    pub frames: u16,
    /// How much longer than expected any frame holds the air, however small it is.
    pub overhead: u16,
}
