//! The messages that carry boats' reports to shore.

use bytes::Bytes;
use driftnet_release::BoatId;
use serde::{Deserialize, Serialize};

/// As a count of hops: no way to shore is known.
pub const UNREACHABLE: u8 = 64;

/// How far the sender is from shore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bearing {
    pub hops: u8,
    /// Drawn at each start of the shore station, which then needs to hear from everyone again.
    #[serde(with = "postcard::fixint::le")]
    pub shore_boot: u16,
}

/// Reports for `to` to take on, if it is fewer than `hops` from shore. When it is sent again, it may have
/// more letters at its end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub to: BoatId,
    pub number: u16,
    pub hops: u8,
    pub letters: Vec<Letter>,
}

impl Batch {
    pub(crate) fn is_alarm(&self) -> bool {
        self.letters.iter().any(|letter| letter.haste == Haste::Alarm)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Letter {
    pub haste: Haste,
    /// A signed [`Report`](driftnet_release::Report).
    pub report: Bytes,
}

impl Letter {
    /// On the air, at most.
    pub(crate) fn size(&self) -> usize {
        self.report.len() + 3
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Haste {
    /// From a boat in trouble. It is worth jamming a symbol for, and does not always wait for a silence.
    Alarm,
    /// From a canary. It travels even while a release is moving.
    Urgent,
    /// Something has changed.
    Soon,
    /// Nothing has.
    Whenever,
}
