//! The reports' two ways home.
//!
//! - `relay`, `slope`, `bag`: handed downhill. It is cheap, and a captured boat can swallow all that comes near it.
//! - `flood`, `shouts`: shore says whom it has heard, and the rest shout. It is dear, and cannot be blocked.

mod bag;
mod flood;
mod relay;
mod shouts;
mod slope;

use std::time::Duration;

use bytes::Bytes;
use driftnet_base::seconds;
use driftnet_release::{BoatId, Muster, Stamp, Trust};

use self::{flood::Flood, relay::Relay};
use crate::{
    Time,
    io::Io,
    wire::{Bearing, Haste, Letter, Message, Shout, UNREACHABLE},
};

/// The air is taken for free when no symbol has been sent or heard for this long: a few of the longest rounds.
const QUIET: Duration = seconds(15);
/// Routine reports wait while a release moves, but only for this long after this boat itself last gained by it. Symbols
/// alone prove nothing: a neighbour that cannot save them, or lies, asks for ever.
const STALLED: Duration = seconds(60);
/// However long the beat's rounds or large the crowd are said to be, no frame waits longer for a pause or a receipt.
const LONGEST_WAIT: Duration = seconds(30);

/// How reports travel.
struct Pace {
    /// Bytes of reports in a frame.
    room: usize,
    /// Before a neighbour is given up.
    tries: u8,
    /// The most of a neighbourhood's air that batches of each haste may take, or a slanderer's flood would be carried
    /// all the way to shore. True reports that are refused get there as shouts.
    relay_share: f64,
    /// The most of a neighbourhood's air that musters and shouts may take.
    shout_share: f64,
}

/// At 20% loss, eight tries give up on a live neighbour once in 3,000 batches.
const FREE: Pace = Pace { room: 1400, tries: 8, relay_share: 0.1, shout_share: 0.05 };
/// A frame must fit in a silence between symbols, where it often meets another.
const BUSY: Pace = Pace { room: 800, tries: 12, relay_share: 0.003, shout_share: 0.02 };

pub(crate) struct Courier {
    relay: Relay,
    flood: Flood,
    prompts: u32,
}

impl Courier {
    pub fn new(io: &mut Io) -> Self {
        Self { relay: Relay::new(io), flood: Flood::new(io.now), prompts: 0 }
    }

    /// To go with every hello.
    pub fn bearing(&self) -> Message {
        Message::Bearing(Bearing { hops: self.relay.slope.hops(), muster: self.flood.tag() })
    }

    /// A shore that stands by claims no way to shore, and takes no reports. It passes shouts on, as a boat does.
    pub fn stand_by(&mut self, standing_by: bool) {
        self.relay.slope.is_home = !standing_by;
    }

    /// The latest that has been heard.
    pub fn muster(&self) -> Option<&Muster> {
        self.flood.muster()
    }

    /// The stamp that shore's next muster must exceed.
    pub fn stamp(&self, trust: &Trust) -> Stamp {
        self.flood.stamp(trust)
    }

    /// Rises whenever shore may have lost track of this boat, by restarting or being out of reach, or polls it.
    pub fn prompts(&self) -> u32 {
        self.prompts
    }

    /// The hops to shore, and a few neighbours.
    pub fn whereabouts(&self, io: &mut Io) -> (u8, Vec<BoatId>) {
        (self.relay.slope.hops(), self.relay.slope.landmarks(io))
    }

    /// Whether a report of this haste could set out now.
    pub fn has_way(&self, io: &Io, haste: Haste) -> bool {
        self.relay.has_way(io, haste)
    }

    pub fn post(&mut self, io: &mut Io, report: Bytes, haste: Haste) {
        self.relay.post(io, Letter { haste, report });
    }

    pub fn shout(&mut self, io: &mut Io, trust: &Trust, shout: &Shout) {
        self.flood.handle_shout(io, trust, shout);
    }

    /// At shore, returns the reports that have arrived.
    pub fn handle(&mut self, io: &mut Io, trust: &Trust, sender: BoatId, message: &Message) -> Vec<Bytes> {
        match message {
            Message::Bearing(bearing) => self.handle_bearing(io, sender, *bearing),
            Message::Muster(bytes) => self.handle_muster(io, trust, bytes),
            Message::Shout(shout) if self.relay.slope.is_home => return vec![shout.report.clone()],
            Message::Shout(shout) => self.shout(io, trust, shout),
            _ => {
                return self.relay.handle(io, sender, message).iter().map(|new| new.report.clone()).collect();
            }
        }
        Vec::new()
    }

    pub fn handle_muster(&mut self, io: &mut Io, trust: &Trust, bytes: &Bytes) {
        let shore_boot = self.muster().map(|muster| muster.stamp.shore_boot);
        if self.flood.handle_muster(io, trust, bytes)
            && let Some(muster) = self.flood.muster()
            && (Some(muster.stamp.shore_boot) != shore_boot || muster.polled.contains(&io.id))
        {
            self.prompts += 1;
        }
    }

    /// Call about once a second.
    pub fn review(&mut self, io: &mut Io) {
        self.relay.review(io);
        self.flood.review(io);
    }

    pub fn deadline(&self) -> Time {
        self.relay.deadline().min(self.flood.deadline())
    }

    pub fn poll(&mut self, io: &mut Io) {
        self.relay.poll(io);
        self.flood.poll(io);
    }

    fn handle_bearing(&mut self, io: &mut Io, sender: BoatId, bearing: Bearing) {
        let was_lost = self.relay.slope.hops() == UNREACHABLE;
        io.neighbours.set_hops(sender, bearing.hops);
        self.relay.slope.heard(io.now, sender, bearing.hops);
        self.prompts += u32::from(was_lost && self.relay.slope.hops() < UNREACHABLE);
        self.flood.handle_tag(io, bearing.muster);
    }
}

/// Whether a release is moving nearby.
pub(crate) fn is_busy(io: &Io) -> bool {
    io.symbols_within(QUIET)
}

/// Whether it is moving, and this boat is gaining by it.
pub(crate) fn is_downloading(io: &Io) -> bool {
    is_busy(io) && io.gained_at.is_some_and(|at| io.now - at < STALLED)
}
