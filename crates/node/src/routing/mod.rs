//! The two ways by which reports reach shore.
//!
//! - `relay`, `queue`: convergecast, from each boat to a neighbour that is nearer to shore. It is cheap, but a captured
//!   boat can drop all that comes near it.
//! - `flood`, `flooded_reports`: shore lists the boats that it has not heard, and their reports are flooded. That is
//!   expensive, but cannot be blocked.

mod flood;
mod flooded_reports;
mod queue;
mod relay;

use std::time::Duration;

use bytes::Bytes;
use driftnet_base::{Time, UNREACHABLE, seconds};
use driftnet_release::{BoatId, MissingList, Stamp, Trust};

use self::{flood::Flood, relay::Relay};
use crate::{
    link::{Class, Link},
    wire::{self, Envelope, FloodedReport, GradientAdvert, Message, Priority},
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

pub(crate) struct Router {
    relay: Relay,
    flood: Flood,
    prompts: u32,
}

impl Router {
    pub fn new(link: &mut Link) -> Self {
        Self { relay: Relay::new(link), flood: Flood::default(), prompts: 0 }
    }

    /// To go with every hello.
    pub fn gradient_advert(&self, link: &Link) -> Message {
        Message::GradientAdvert(GradientAdvert {
            hops: self.relay.hops(link),
            missing_list: self.flood.tag(),
        })
    }

    /// A shore that stands by claims no way to shore, and takes no reports. It passes flooded reports on, as a boat
    /// does.
    pub fn stand_by(&mut self, standing_by: bool) {
        self.relay.is_home = !standing_by;
    }

    /// The latest that has been heard.
    pub fn missing_list(&self) -> Option<&MissingList> {
        self.flood.missing_list()
    }

    /// The stamp that shore's next missing-report list must exceed.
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

    /// Whether a report of this priority could set out now.
    pub fn has_way(&self, link: &Link, priority: Priority) -> bool {
        self.relay.has_way(link, priority)
    }

    pub fn post(&mut self, link: &mut Link, report: Bytes, priority: Priority) {
        self.relay.post(link, Envelope { priority, report });
    }

    pub fn flooded_report(&mut self, link: &mut Link, trust: &Trust, flooded_report: &FloodedReport) {
        self.flood.handle_flooded_report(link, trust, flooded_report);
    }

    /// At shore, returns the reports that have arrived.
    pub fn handle(
        &mut self,
        link: &mut Link,
        trust: &Trust,
        sender: BoatId,
        message: &Message,
    ) -> Vec<Bytes> {
        if matches!(message, Message::MissingList(_) | Message::FloodedReport(_)) {
            link.egress.overheard(link.now, Class::Flood, wire::size(std::slice::from_ref(message)));
        }
        match message {
            Message::GradientAdvert(gradient_advert) => {
                self.handle_gradient_advert(link, sender, *gradient_advert)
            }
            Message::MissingList(bytes) => self.handle_missing_list(link, trust, bytes),
            Message::FloodedReport(flooded_report) if self.relay.is_home => {
                return vec![flooded_report.report.clone()];
            }
            Message::FloodedReport(flooded_report) => self.flooded_report(link, trust, flooded_report),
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

    pub fn handle_missing_list(&mut self, link: &mut Link, trust: &Trust, bytes: &Bytes) {
        let shore_boot = self.missing_list().map(|missing_list| missing_list.stamp.shore_boot);
        if self.flood.handle_missing_list(link, trust, bytes)
            && let Some(missing_list) = self.flood.missing_list()
            && (Some(missing_list.stamp.shore_boot) != shore_boot || missing_list.polled.contains(&link.id))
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

    fn handle_gradient_advert(&mut self, link: &mut Link, sender: BoatId, gradient_advert: GradientAdvert) {
        let was_lost = self.relay.hops(link) == UNREACHABLE;
        link.neighbours.set_hops(sender, gradient_advert.hops);
        self.prompts += u32::from(was_lost && self.relay.hops(link) < UNREACHABLE);
        self.flood.handle_tag(link, gradient_advert.missing_list);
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
