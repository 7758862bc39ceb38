//! The radio of `docs/internals/scenarios.md`, as a state machine with no clock and no I/O. The simulator and the
//! rig both drive it, and the same calls with the same seed give the same arrivals.

mod air;
mod channel;
mod links;
mod media;
mod medium;
mod occupancy;
mod other_traffic;
mod physical;
mod sea;
mod weather;

pub use air::AirUse;
pub use media::Media;
pub use medium::Medium;
pub use other_traffic::{InterfaceCounters, OtherTrafficFigures, Record};
pub use weather::Flips;

use self::{
    channel::Channel,
    links::Links,
    other_traffic::{Hop, OtherTraffic},
    physical::Physical,
};
use crate::{
    scenario::{Propagation, RadioKind, Scenario, Station},
    units::Micros,
};

/// The longest datagram that a radio takes: an Ethernet payload less the headers.
pub const MAX_DATAGRAM: usize = 1472;
/// IPv4 and UDP headers, which take air too.
pub const HEADERS: usize = 28;
/// Frames that a radio holds waiting, besides the one on the air.
const QUEUE_FRAMES: usize = 64;

/// A frame that has left the air, and who will get it.
pub struct Arrival<'a, F> {
    /// When they get it: latency and jitter from now. Arrivals are not reported in this order.
    pub at: Micros,
    pub from: Station,
    pub frame: F,
    pub intact: &'a [Station],
    pub corrupted: &'a [(Station, Flips)],
}

impl<F> Arrival<'_, F> {
    pub fn reaches_nobody(&self) -> bool {
        self.intact.is_empty() && self.corrupted.is_empty()
    }
}

/// Carries frames of any type `F`, and never looks inside one.
///
/// Call [`run`](Self::run) up to a moment, then [`send`](Self::send) what was sent at that moment.
pub struct Radio<F> {
    medium: Medium,
    access: Access<F>,
}

/// The rules for who may send when.
enum Access<F> {
    Channel(Channel<F>),
    Links(Links<F>),
}

impl<F: Clone> Radio<F> {
    pub fn new(scenario: &Scenario) -> Self {
        Self::paced(scenario, scenario.radio.other_traffic.is_on().then(|| other_traffic::pace(scenario)))
    }

    /// With other traffic at that pace, or none.
    fn paced(scenario: &Scenario, pace: Option<f64>) -> Self {
        let stations = scenario.chart.stations().len();
        let access = match scenario.radio.kind {
            RadioKind::Channel => {
                let is_physical = scenario.radio.propagation == Propagation::Physical;
                let physical = is_physical.then(|| Box::new(Physical::new(scenario)));
                Access::Channel(Channel::new(stations, scenario.radio.window, physical))
            }
            RadioKind::Links => Access::Links(Links::new(stations)),
        };
        Self { medium: Medium::new(scenario, pace.map(|pace| OtherTraffic::new(scenario, pace))), access }
    }

    /// Queues a datagram of `length` bytes, or drops it silently. `to` is `None` for a broadcast, and
    /// `channel` ignores it.
    pub fn send(&mut self, from: Station, to: Option<Station>, length: usize, frame: F) {
        if length <= MAX_DATAGRAM {
            self.queue(from, to, Cargo::Ours(Queued { frame, length }));
        }
    }

    fn queue(&mut self, from: Station, to: Option<Station>, cargo: Cargo<F>) {
        match &mut self.access {
            _ if self.medium.sea.is_off(from) => cargo.turn_away(&mut self.medium),
            Access::Channel(channel) => channel.send(&mut self.medium, from, cargo),
            Access::Links(links) => links.send(&mut self.medium, from, to, cargo),
        }
    }

    /// Moves the radio's time on to `until`, reporting each frame that leaves the air and reaches someone.
    pub fn run(&mut self, until: Micros, mut arrive: impl FnMut(Arrival<'_, F>)) {
        self.run_with_losses(until, |arrival| {
            if !arrival.reaches_nobody() {
                arrive(arrival);
            }
        });
    }

    /// As [`run`](Self::run), but also reports the frames that reach nobody.
    pub fn run_with_losses(&mut self, until: Micros, mut arrive: impl FnMut(Arrival<'_, F>)) {
        while let Some(now) = self.next_change().filter(|&now| now <= until) {
            self.medium.advance(now);
            if self.medium.others.is_some() && self.next_access() != Some(now) {
                if let Some((from, hop)) = self.medium.with_others(OtherTraffic::step) {
                    self.queue(from, Some(hop.to), Cargo::Other(hop));
                }
                continue;
            }
            match &mut self.access {
                Access::Channel(channel) => channel.step(&mut self.medium, &mut arrive),
                Access::Links(links) => links.step(&mut self.medium, &mut arrive),
            }
        }
        self.medium.advance(until);
    }

    /// When [`run`](Self::run) next has something to do, unless the air is idle.
    pub fn next_change(&self) -> Option<Micros> {
        let Some(others) = &self.medium.others else { return self.next_access() };
        // Boats are then placed on time, and not with the next frame, so that they drift alike whatever is sent.
        let next = others.next_change().min(self.medium.stale_at);
        Some(self.next_access().map_or(next, |access| access.min(next)))
    }

    fn next_access(&self) -> Option<Micros> {
        match &self.access {
            Access::Channel(channel) => channel.next_change(),
            Access::Links(links) => links.next_change(),
        }
    }

    /// Reads the radio's state into the processor's cache, and changes nothing. The cache misses of one sweep overlap,
    /// whereas those of carrying a frame come one after another.
    pub fn prefetch(&self) {
        if let Access::Links(links) = &self.access {
            links.prefetch(&self.medium);
        }
    }

    pub fn medium(&mut self) -> &mut Medium {
        &mut self.medium
    }
}

/// What waits in a radio's queue.
#[derive(Clone)]
enum Cargo<F> {
    Ours(Queued<F>),
    Other(Box<Hop>),
}

impl<F> Cargo<F> {
    /// The queue is full, or the radio is off.
    fn turn_away(self, medium: &mut Medium) {
        if let Self::Other(hop) = self {
            medium.with_others(|others, medium| others.turn_away(medium, &hop));
        }
    }
}

#[derive(Clone)]
struct Queued<F> {
    frame: F,
    length: usize,
}
