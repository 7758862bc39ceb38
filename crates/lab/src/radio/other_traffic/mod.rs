//! Vessel control and telemetry: small messages at random moments, which share each station's radio and its queue.
//!
//! This module decides which messages there are, and keeps their record. The channel or the links carry each hop, and
//! tell it what became of each try. `routes` says who sends to whom, `gates` holds messages until a rest, and `alone`
//! plays the same messages on a radio that carries nothing else, which is what the `figures` are measured against.
//!
//! Invariant: the messages depend only on the scenario and on the changes made to the medium, and never on what else
//! is on the air.

mod alone;
mod figures;
mod gates;
mod routes;
mod tally;

use std::{cmp::Reverse, collections::BinaryHeap};

use driftnet_gate::Lane;
pub use driftnet_node::InterfaceCounters;
use rand::RngExt;

pub(super) use self::alone::pace;
pub use self::{alone::Record, figures::OtherTrafficFigures};
use self::{gates::Gates, routes::Routes, tally::Tally};
use super::{HEADERS, Medium, medium::Change};
use crate::{
    scenario::{Gate, OtherTrafficSettings, Scenario, Station},
    seed::{Dice, dice, shifted_dice},
    units::{Micros, SECOND},
};

/// How often the routes catch up with the boats. A guess, between the hello intervals of OLSR and Babel.
const ROUTE_EVERY: Micros = 3 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Message {
    born: Micros,
    /// The boat that it is from, or that shore sent it to.
    boat: Station,
    is_from_shore: bool,
    is_in_a_delivery: bool,
}

/// A message in a station's host. Those that are due together go in the order in which they came.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Held {
    due: Micros,
    came: Micros,
    station: Station,
    message: Message,
    has_met_the_gate: bool,
}

/// A message on its way from one station to the next.
#[derive(Clone)]
pub(super) struct Hop {
    message: Message,
    pub to: Station,
    /// The tries that have begun.
    pub tries: u8,
    /// When the station got the message to send, and when its latest try began.
    waits_since: Micros,
    tried_at: Micros,
    /// The sender cannot know this, and tries again if only the acknowledgement was lost.
    has_arrived: bool,
}

pub(super) struct OtherTraffic {
    settings: OtherTrafficSettings,
    /// The factor on the routes' rates that makes the traffic take its share.
    pace: f64,
    routes: Routes,
    next_routing: Micros,
    next_birth: Micros,
    /// For routes and births alone, so that no other throw can shift them.
    dice: Dice,
    jitter_dice: Dice,
    /// The messages that stations have yet to hand to their radios.
    held: BinaryHeap<Reverse<Held>>,
    pub gates: Gates,
    /// As on a real interface, a frame counts once however often it is tried, and neither acknowledgements nor frames for
    /// other stations count.
    counters: Vec<InterfaceCounters>,
    tally: Tally,
    changes: Vec<(Micros, Change)>,
}

impl OtherTraffic {
    pub fn new(scenario: &Scenario, pace: f64) -> Self {
        let stations = scenario.chart.stations().len();
        Self {
            settings: scenario.radio.other_traffic,
            pace,
            routes: Routes::new(&scenario.chart),
            next_routing: 0,
            next_birth: Micros::MAX,
            dice: dice(scenario.seed, "other traffic", 0),
            jitter_dice: shifted_dice(scenario.seed, "other traffic's jitter", 0),
            held: BinaryHeap::new(),
            gates: Gates::new(scenario),
            counters: vec![InterfaceCounters::default(); stations],
            tally: Tally::new(stations, scenario.warm_up.0),
            changes: Vec::new(),
        }
    }

    pub fn next_change(&self) -> Micros {
        let next = self.next_routing.min(self.next_birth);
        self.held.peek().map_or(next, |Reverse(held)| next.min(held.due))
    }

    /// Does one thing that is due. Returns the hop that a station now hands to its radio, if that was it.
    pub fn step(&mut self, medium: &Medium) -> Option<(Station, Box<Hop>)> {
        let now = medium.now;
        if self.next_routing <= now {
            self.next_routing = now + ROUTE_EVERY;
            self.routes.follow(medium, &mut self.dice);
            self.await_birth(now);
        } else if self.next_birth <= now {
            let (from, boat) = self.routes.draw(&mut self.dice);
            let message = Message {
                born: now,
                boat,
                is_from_shore: from != boat,
                is_in_a_delivery: medium.is_counting(),
            };
            self.hand_over(now, from, message);
            self.await_birth(now);
        } else if self.next_change() <= now {
            let Held { came: waits_since, station: from, message, .. } = self.pass_the_gate(now)?;
            let Some(to) = self.routes.next_hop(from, &message) else {
                self.lose(medium, &message);
                return None;
            };
            return Some((
                from,
                Box::new(Hop { message, to, tries: 0, waits_since, tried_at: now, has_arrived: false }),
            ));
        }
        None
    }

    fn hand_over(&mut self, at: Micros, station: Station, message: Message) {
        self.held.push(Reverse(Held { due: at, came: at, station, message, has_met_the_gate: false }));
    }

    /// Takes the message that is due, unless its host's gate is shut.
    fn pass_the_gate(&mut self, now: Micros) -> Option<Held> {
        let Reverse(held) = self.held.pop()?;
        let lane = if held.came == held.message.born { Lane::Own } else { Lane::Relayed };
        let due = if held.has_met_the_gate { now } else { self.gates.opens(now, held.station, lane) };
        if due > now {
            self.held.push(Reverse(Held { due, has_met_the_gate: true, ..held }));
        }
        (due == now).then_some(held)
    }

    fn await_birth(&mut self, now: Micros) {
        let wait = -(1.0 - self.dice.random::<f64>()).ln() / (self.routes.rate() * self.pace);
        self.next_birth =
            if wait.is_finite() { now.saturating_add(wait.round() as Micros) } else { Micros::MAX };
    }

    pub fn begin_try(&mut self, now: Micros, from: Station, hop: &mut Hop) {
        if hop.tries == 0 && self.meets_the_host(hop.waits_since == hop.message.born) {
            self.counters[from].frames_sent += 1;
            self.counters[from].bytes_sent += self.settings.size.0 + HEADERS as u64;
        }
        (hop.tries, hop.tried_at) = (hop.tries + 1, now);
    }

    /// A host does not see what its radio forwards by itself.
    fn meets_the_host(&self, is_an_end_of_its_way: bool) -> bool {
        is_an_end_of_its_way || self.settings.gate != Gate::Source
    }

    /// A try or an acknowledgement holds the air from now on.
    pub fn occupy(&mut self, medium: &Medium, from: Station, to: Station, until: Micros) {
        routes::places(medium, from, to).for_each(|place| self.tally.occupy(place, medium.now, until));
    }

    /// The addressee has heard a try.
    pub fn arrive(&mut self, medium: &Medium, hop: &mut Hop) {
        if std::mem::replace(&mut hop.has_arrived, true) {
            return;
        }
        let ends_here = self.routes.ends_at(hop.to, &hop.message);
        if self.meets_the_host(ends_here) {
            self.counters[hop.to].frames_received += 1;
            self.counters[hop.to].bytes_received += self.settings.size.0 + HEADERS as u64;
        }
        self.note_wait(medium, hop);
        let at = medium.now + medium.settings.delay(&mut self.jitter_dice);
        if !ends_here {
            self.hand_over(at, hop.to, hop.message);
        } else if !medium.is_left_out(hop.message.boat) {
            self.tally.end(&hop.message, Some(at));
        }
    }

    /// No acknowledgement came. Returns the hop if it is to be tried again.
    pub fn retry(&mut self, medium: &Medium, hop: Box<Hop>) -> Option<Box<Hop>> {
        if hop.tries < self.settings.tries {
            return Some(hop);
        }
        if !hop.has_arrived {
            self.note_wait(medium, &hop);
            self.lose(medium, &hop.message);
        }
        None
    }

    /// The radio's queue was full, or the radio is off.
    pub fn turn_away(&mut self, medium: &Medium, hop: &Hop) {
        self.lose(medium, &hop.message);
    }

    fn lose(&mut self, medium: &Medium, message: &Message) {
        if !medium.is_left_out(message.boat) {
            self.tally.end(message, None);
        }
    }

    fn note_wait(&mut self, medium: &Medium, hop: &Hop) {
        if !medium.is_left_out(hop.message.boat) {
            self.tally.wait(&hop.message, hop.tried_at - hop.waits_since);
        }
    }

    pub fn note_change(&mut self, now: Micros, change: Change) {
        self.changes.push((now, change));
    }

    pub fn counters(&self, station: Station) -> InterfaceCounters {
        self.counters[station]
    }

    pub fn record(&self, now: Micros) -> Record {
        Record { pace: self.pace, changes: self.changes.clone(), tally: self.tally.clone(), ended: now }
    }
}
