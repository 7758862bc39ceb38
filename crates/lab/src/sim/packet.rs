//! Frames on their way between simulated boats.

use std::sync::Arc;

use bytes::Bytes;
use driftnet_node::Frame;

use crate::{radio::Flips, scenario::Station, units::Micros};

/// A datagram, opened once for all of its receivers.
#[derive(Clone)]
pub(super) struct Packet(pub Arc<(Bytes, Frame)>);

impl AsRef<[u8]> for Packet {
    fn as_ref(&self) -> &[u8] {
        &self.0.0
    }
}

pub(super) struct Outgoing {
    pub at: Micros,
    pub from: Station,
    pub to: Option<Station>,
    pub packet: Packet,
}

pub(super) struct Incoming {
    pub at: Micros,
    pub packet: Packet,
    pub flips: Option<Flips>,
}
