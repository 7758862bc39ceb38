//! The two ways by which reports reach shore.
//!
//! - `relay`, `queue`: convergecast, from each boat to a neighbour that is nearer to shore. It is cheap, but a captured
//!   boat can drop all that comes near it.
//! - `flood`, `shouts`: shore lists the boats that it has not heard, and their reports are flooded. That is
//!   expensive, but cannot be blocked.

mod flood;
mod queue;
mod relay;
mod shouts;

use std::time::Duration;

use bytes::Bytes;
use driftnet_base::{Time, UNREACHABLE, seconds};
use driftnet_release::{BoatId, Muster, Stamp, Trust};

use self::{flood::Flood, relay::Relay};
use crate::{
    link::{Class, Link},
    wire::{self, Bearing, Haste, Letter, Message, Shout},
};

/// Routine reports wait while a release moves, but only for this long after this boat itself last gained by it. Symbols
/// alone prove nothing: a neighbour that cannot save them, or lies, asks for ever.
const STALLED: Duration = seconds(60);
/// Bytes of reports in a frame. While a release moves, a frame must fit in a control slot, where it often meets another.
const ROOM: usize = 1400;
const ROOM_WHILE_BUSY: usize = 800;
/// Neighbours named in a report, for shore's map.
const NAMED: usize = 3;
/// They are drawn from this many of the nearest to shore.
const NAMED_AMONG: usize = 12;

pub(crate) struct Courier {
    relay: Relay,
    flood: Flood,
    prompts: u32,
}

impl Courier {
    pub fn new(link: &mut Link) -> Self {
        Self { relay: Relay::new(link), flood: Flood::default(), prompts: 0 }
    }

    /// To go with every hello.
    pub fn bearing(&self, link: &Link) -> Message {
        Message::Bearing(Bearing { hops: self.relay.hops(link), muster: self.flood.tag() })
    }

    /// A shore that stands by claims no way to shore, and takes no reports. It passes shouts on, as a boat does.
    pub fn stand_by(&mut self, standing_by: bool) {
        self.relay.is_home = !standing_by;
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

    /// The hops to shore, and a few neighbours. The first is the nearest to shore with the lowest number, which
    /// the boats around will mostly name too.
    pub fn whereabouts(&self, link: &mut Link) -> (u8, Vec<BoatId>) {
        let mut nearest: Vec<_> =
            link.neighbours.iter().map(|(boat, neighbour)| (neighbour.hops, boat)).collect();
        nearest.retain(|&(hops, _)| hops < UNREACHABLE);
        nearest.sort_unstable();
        nearest.truncate(NAMED_AMONG);
        if let [_, others @ ..] = &mut nearest[..] {
            link.rng.shuffle(others);
        }
        (self.relay.hops(link), nearest.iter().take(NAMED).map(|&(_, boat)| boat).collect())
    }

    /// Whether a report of this haste could set out now.
    pub fn has_way(&self, link: &Link, haste: Haste) -> bool {
        self.relay.has_way(link, haste)
    }

    pub fn post(&mut self, link: &mut Link, report: Bytes, haste: Haste) {
        self.relay.post(link, Letter { haste, report });
    }

    pub fn shout(&mut self, link: &mut Link, trust: &Trust, shout: &Shout) {
        self.flood.handle_shout(link, trust, shout);
    }

    /// At shore, returns the reports that have arrived.
    pub fn handle(
        &mut self,
        link: &mut Link,
        trust: &Trust,
        sender: BoatId,
        message: &Message,
    ) -> Vec<Bytes> {
        if matches!(message, Message::Muster(_) | Message::Shout(_)) {
            link.egress.overheard(link.now, Class::Flood, wire::size(std::slice::from_ref(message)));
        }
        match message {
            Message::Bearing(bearing) => self.handle_bearing(link, sender, *bearing),
            Message::Muster(bytes) => self.handle_muster(link, trust, bytes),
            Message::Shout(shout) if self.relay.is_home => return vec![shout.report.clone()],
            Message::Shout(shout) => self.shout(link, trust, shout),
            _ => {
                return self
                    .relay
                    .handle(link, sender, message)
                    .iter()
                    .map(|new| new.report.clone())
                    .collect();
            }
        }
        Vec::new()
    }

    pub fn handle_muster(&mut self, link: &mut Link, trust: &Trust, bytes: &Bytes) {
        let shore_boot = self.muster().map(|muster| muster.stamp.shore_boot);
        if self.flood.handle_muster(link, trust, bytes)
            && let Some(muster) = self.flood.muster()
            && (Some(muster.stamp.shore_boot) != shore_boot || muster.polled.contains(&link.id))
        {
            self.prompts += 1;
        }
    }

    /// Call about once a second.
    pub fn review(&mut self, link: &mut Link) {
        self.relay.review(link);
    }

    pub fn deadline(&self) -> Time {
        self.relay.deadline().min(self.flood.deadline())
    }

    pub fn poll(&mut self, link: &mut Link) {
        self.relay.poll(link);
        self.flood.poll(link);
    }

    fn handle_bearing(&mut self, link: &mut Link, sender: BoatId, bearing: Bearing) {
        let was_lost = self.relay.hops(link) == UNREACHABLE;
        link.neighbours.set_hops(sender, bearing.hops);
        self.prompts += u32::from(was_lost && self.relay.hops(link) < UNREACHABLE);
        self.flood.handle_tag(link, bearing.muster);
    }
}

fn room(link: &Link) -> usize {
    if is_busy(link) { ROOM_WHILE_BUSY } else { ROOM }
}

/// Whether a release is moving nearby.
pub(crate) fn is_busy(link: &Link) -> bool {
    link.egress.is_busy(link.now)
}

/// Whether it is moving, and this boat is gaining by it.
pub(crate) fn is_downloading(link: &Link) -> bool {
    is_busy(link) && link.gained_at.is_some_and(|at| link.now - at < STALLED)
}
