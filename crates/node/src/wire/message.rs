//! Control messages. Nothing in one is believed beyond deciding what to ask for or send next.
//!
//! New kinds go at the end of [`Message`], and new fields at the end of their message.

use std::mem::discriminant;

use bytes::Bytes;
use driftnet_release::{
    BitSet, BoatId, Fingerprint, FleetId, Part, Record, RecordId, ReleaseId, Slice, TrackName, Version,
};
use driftnet_transfer::{Payload, Protocol, floor};
use serde::{Deserialize, Serialize};

use super::{Batch, FloodedReport, GradientAdvert, Proof, RateWord, StreamId, TrafficWord};

/// A record up to this size travels in one piece, which leaves room for a `Hello` in the same frame.
pub const PIECE_SIZE: usize = 1400;

/// Points at a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordTag(#[serde(with = "postcard::fixint::le")] pub u64);

impl From<RecordId> for RecordTag {
    fn from(id: RecordId) -> Self {
        Self(id.0.short())
    }
}

/// Stands for a set of records: their tags, XORed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "postcard::fixint::le")] pub u64);

/// Points at one part of one release.
pub fn stream_id(release: ReleaseId, part: Part) -> StreamId {
    StreamId((release.0.short() >> 32) as u32 & !3 | part as u32)
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// I am here, and these are my records.
    Hello(Digest),
    /// Some of my records.
    Inventory(Vec<RecordTag>),
    /// `from`, send me the pieces of this record that I do not `have`. If `from` is my own name: anyone, send me one.
    WantRecord {
        from: BoatId,
        record: RecordTag,
        have: BitSet,
    },
    Piece(Piece),
    /// A message of the transfer strategy, which alone reads it.
    Transfer(Payload),
    /// My distance from shore. This goes with every `Hello` that is not part of an exchange of records.
    GradientAdvert(GradientAdvert),
    Reports(Batch),
    /// `from`, I have the first `count` envelopes of your batch. Send no routine reports for `rest_ms`.
    Taken {
        from: BoatId,
        number: u16,
        count: u8,
        rest_ms: u16,
    },
    /// My amendments in order, from the one at this place.
    Chain {
        first: u32,
        tags: Vec<RecordTag>,
    },
    /// I have been sent wrong symbols, so vouch for yours.
    WantVouchers,
    /// I vouch for these symbols, which I send around this frame.
    Voucher(Vec<Fingerprint>),
    /// The models that somebody is searching for, and the routes to them.
    Search(Vec<RouteAdvert>),
    /// A signed [`MissingList`](driftnet_release::MissingList).
    MissingList(Bytes),
    FloodedReport(FloodedReport),
    /// The versions that I run or might, and know no rollback of.
    Installed(Vec<Version>),
    /// A liar may be slowing the transfer, so sign your talk and heed no other for this long.
    Wary {
        seconds: u16,
    },
    /// Means nothing, and only takes up room.
    Padding(Bytes),
    /// I could not check these boats' signatures.
    WantLicences(Vec<BoatId>),
    /// I made the messages in this frame that can be signed.
    Proof(Proof),
    /// Holds the place of a number that is not to be used again.
    Retired,
    /// A signed [`Question`](driftnet_release::Question).
    Question(Bytes),
    /// I have just started. If you have a way to shore, sign this number with the digest of your records.
    Challenge(#[serde(with = "postcard::fixint::le")] u64),
    /// A signed [`Testimony`](driftnet_release::Testimony), in answer.
    Testimony(Bytes),
    /// The versions that I run or might on tracks other than the default one, and know no rollback of.
    InstalledOnTracks(Vec<(TrackName, Vec<Version>)>),
    /// A signed [`Summary`](driftnet_release::Summary) of one track's rollbacks.
    Summary(Bytes),
    /// The digest of my records of releases that are in service outside the window, and some of those records.
    OlderInventory(Digest, Vec<RecordTag>),
    /// A hash of all my rollbacks.
    RollbackHash(#[serde(with = "postcard::fixint::le")] u64),
    /// The newest signed [`Checkpoint`](driftnet_release::Checkpoint) that I hold.
    Checkpoint(Bytes),
    RollCall(RollCall),
    /// What I know of other traffic on this radio.
    OtherTraffic(TrafficWord),
    /// The latest order about the air that I hold.
    AirOrder(PassedOrder),
    /// The latest signed [`PauseOrder`](driftnet_release::PauseOrder) that I hold for one release.
    Pause(Bytes),
    /// The newest version that I am checking, loading or running, where that may soon change or just has: on the default
    /// track, and on others.
    InHand(Option<Version>, Vec<(TrackName, Version)>),
    /// The newest signed [`Postscript`](driftnet_release::Postscript) that I hold. It follows a checkpoint.
    Postscript(Bytes),
    /// Helps a sender to find out how long its symbols hold the air.
    Rate(RateWord),
}

impl<M: Protocol> From<M> for Message {
    fn from(message: M) -> Self {
        Self::Transfer(Payload::new(&message))
    }
}

impl Message {
    /// The message inside, if this is one of that strategy's.
    pub fn decode<M: Protocol>(&self) -> Option<&M> {
        if let Self::Transfer(payload) = self { payload.decode() } else { None }
    }

    /// Whether the message is rationed by its sender's name, so that a replay must not count.
    pub fn is_rationed(&self) -> bool {
        matches!(self, Self::Search(_) | Self::Rate(RateWord::Timed { .. }))
            || self.decode::<floor::Message>().is_some()
    }

    /// Whether the message never counts without a [`Proof`].
    pub fn needs_a_proof(&self) -> bool {
        matches!(self, Self::Voucher(_)) || self.is_rationed()
    }

    /// Whether a [`Proof`] covers the message. A wary station heeds none of these without one.
    pub fn can_be_signed(&self) -> bool {
        matches!(self, Self::Transfer(_) | Self::Rate(_)) || self.needs_a_proof()
    }

    pub(crate) fn is_same_kind(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Transfer(one), Self::Transfer(other)) => one.kind() == other.kind(),
            _ => discriminant(self) == discriminant(other),
        }
    }
}

/// No honest frame has two messages of one kind, but for those that ask for nothing. Any other frame is ignored, or it could
/// draw a hundred answers, or be its own witness.
pub(crate) fn repeats_a_kind(messages: &[Message]) -> bool {
    messages.iter().enumerate().any(|(at, message)| {
        !matches!(message, Message::FloodedReport(_) | Message::Piece(_) | Message::Summary(_))
            && messages[..at].iter().any(|earlier| earlier.is_same_kind(message))
    })
}

/// The answers to shore's roll call that the sender has gathered. With fewer than are `wanted`, it asks for more.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RollCall {
    #[serde(with = "postcard::fixint::le")]
    pub challenge: u64,
    pub wanted: u8,
    /// Rises each time that shore repeats the call.
    pub round: u32,
    /// How far the call had come from shore when the sender heard it.
    pub hops: u8,
    /// Each is a signed [`Echo`](driftnet_release::Echo).
    pub echoes: Vec<Bytes>,
}

/// An order about the air, on its way from one station to the next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PassedOrder {
    /// A signed [`AirOrder`](driftnet_release::AirOrder).
    pub signed: Bytes,
    /// The seconds for which this edition may still give deliveries all the air.
    pub lease_s: u16,
    /// The seconds that the order has left at the sender. Releases up to 0.4.0 end the message before this.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "unless_at_the_end")]
    pub left_s: Option<u32>,
}

pub(super) fn unless_at_the_end<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(input).unwrap_or(None))
}

/// What the sender knows of the way to one model.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RouteAdvert {
    pub model: StreamId,
    /// Seconds for which the search goes on, unless the station that needs the model renews it.
    pub lasts_s: u16,
    /// To the nearest station that has it. Building it counts as a hop.
    pub hops: Option<u8>,
    /// The neighbour that the sender would ask for it.
    pub next_hop: Option<BoatId>,
    /// Whether the next hop should get it for the sender.
    pub asks: bool,
    /// Whether a neighbour asks that of the sender.
    pub is_asked: bool,
}

/// A whole record if `count` is one, and otherwise a [`Slice`] of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    pub record: RecordTag,
    pub number: u16,
    pub count: u16,
    pub bytes: Bytes,
}

impl Piece {
    pub fn of(record: &Record, fleet: FleetId, number: u16) -> Self {
        let count = Self::count(record);
        let bytes = if count == 1 { record.bytes.clone() } else { Slice::cut(record, fleet, number) };
        Self { record: record.id.into(), number, count, bytes }
    }

    pub fn count(record: &Record) -> u16 {
        if record.bytes.len() <= PIECE_SIZE { 1 } else { Slice::count(record.bytes.len()) }
    }
}
