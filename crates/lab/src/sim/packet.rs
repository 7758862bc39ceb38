//! Frames on their way between simulated boats.

use std::sync::Arc;

use bytes::Bytes;
use driftnet_node::{Frame, RadioNumber};

use crate::{radio::Flips, scenario::Station, units::Micros};

/// A datagram, opened once for all of its receivers.
pub(super) struct Packet {
    /// The radio that carries it.
    pub radio: RadioNumber,
    /// `None` for an attacker's noise.
    pub frame: Option<Frame>,
    /// Kept only if the radio can flip its bits. Memory that is freed at once is reused while it is still
    /// in the processor's cache.
    pub datagram: Option<Bytes>,
}

pub(super) struct Outgoing {
    pub at: Micros,
    pub from: Station,
    pub to: Option<Station>,
    pub length: usize,
    pub packet: Arc<Packet>,
}

pub(super) struct Incoming {
    pub at: Micros,
    pub packet: Arc<Packet>,
    pub flips: Option<Flips>,
}
