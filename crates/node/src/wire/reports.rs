//! The messages that carry boats' reports to shore.

use bytes::Bytes;
use driftnet_release::BoatId;
use serde::{Deserialize, Serialize};

/// How far the sender is from shore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GradientAdvert {
    pub hops: u8,
    /// Stands for the latest missing-report list that it holds, so that a neighbour with another can offer that.
    #[serde(with = "postcard::fixint::le")]
    pub missing_list: u16,
}

/// Reports for `to` to take on, if it is fewer than `hops` from shore. When it is sent again, it may have
/// more envelopes at its end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub to: BoatId,
    pub number: u16,
    pub hops: u8,
    pub envelopes: Vec<Envelope>,
}

impl Batch {
    /// The priority of the most urgent envelope.
    pub(crate) fn priority(&self) -> Priority {
        self.envelopes.iter().map(|envelope| envelope.priority).fold(Priority::Whenever, Priority::min)
    }

    /// The most bytes that the envelopes take on the air.
    pub(crate) fn size(&self) -> usize {
        self.envelopes.iter().map(Envelope::size).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub priority: Priority,
    /// A signed [`Report`](driftnet_release::Report).
    pub report: Bytes,
}

impl Envelope {
    /// The most bytes that this takes on the air.
    pub(crate) fn size(&self) -> usize {
        self.report.len() + 3
    }
}

/// A report that shore seems not to have heard, for every boat to check and pass on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FloodedReport {
    /// The boat's signed [`Licence`](driftnet_release::Licence).
    pub licence: Bytes,
    pub report: Bytes,
}

impl FloodedReport {
    /// The most bytes that this takes on the air.
    pub(crate) fn size(&self) -> usize {
        self.licence.len() + self.report.len() + 7
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// From a boat in trouble. It is worth jamming a symbol for, and does not always wait for a control slot.
    Alarm,
    /// From a canary. It travels even while a release is moving.
    Urgent,
    /// Something has changed.
    Soon,
    /// Nothing has changed.
    Whenever,
}
