//! A usual schedule and its peers, for unit tests.

use driftnet_base::{BitSet, BoatId, Fraction, Radio, RadioKind, StreamId, Time};

use super::{Beacon, Config, Needs, Params, Schedule, peer::Peer, topology::Topology, utility::Utility};
use crate::{Code, Layout, Stream};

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
};
pub const SCHEDULE: Schedule = Schedule {
    stream: StreamId(1),
    coordinator: BoatId::SHORE,
    latency: 20_000,
    expires: 60_000_000,
    params: PARAMS,
    next: None,
};

/// For a boat that holds all ten chunks of the delta.
pub(super) fn utility() -> Utility {
    let code = Code { needed: SYMBOLS, length: 8 * SYMBOLS };
    let layout = Layout { chunks: 10, usual: code, last: code };
    let stream = Stream { layout, is_delta: true, have: BitSet::full(10), want: BitSet::default() };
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
