//! The daemon's counts of datagrams.

use std::iter::Sum;

use driftnet_node::RadioNumber;
use serde::{Deserialize, Serialize};

/// What has passed through one radio's socket, or through all of them, since the daemon started.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub sent: u64,
    pub sent_bytes: u64,
    /// This count includes the station's own broadcasts, if the kernel hands them back.
    pub received: u64,
    pub received_bytes: u64,
    /// The datagrams that were damaged, or not from this fleet.
    pub rejected: u64,
    pub errors: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RadioTraffic {
    pub radio: RadioNumber,
    /// False until its socket could first be opened.
    pub is_open: bool,
    #[serde(flatten)]
    pub traffic: Traffic,
}

impl Sum for Traffic {
    fn sum<I: Iterator<Item = Self>>(each: I) -> Self {
        each.fold(Self::default(), |all, one| Self {
            sent: all.sent + one.sent,
            sent_bytes: all.sent_bytes + one.sent_bytes,
            received: all.received + one.received,
            received_bytes: all.received_bytes + one.received_bytes,
            rejected: all.rejected + one.rejected,
            errors: all.errors + one.errors,
        })
    }
}
