//! Which way shore is. Every hello says how many hops away its sender is, and a boat is one further than its
//! nearest neighbour.
//!
//! When an island is cut off, its boats count each other up to [`UNREACHABLE`]. No report circles meanwhile,
//! since a boat takes one only from a boat that is further out than itself.

use std::time::Duration;

use driftnet_base::seconds;
use driftnet_release::BoatId;

use crate::{Time, io::Io, wire::UNREACHABLE};

/// The nearest neighbours are remembered. Enough that a few can die or lie.
const KEPT: usize = 12;
/// Several hellos in a row, even in a crowd.
const FORGET_AFTER: Duration = seconds(90);
/// Neighbours in a report, for shore's map.
const NAMED: usize = 3;

pub(super) struct Slope {
    at_shore: bool,
    /// Whether reports end here. They do at shore, unless it stands by for another.
    pub is_home: bool,
    /// Nearest first.
    neighbours: Vec<Neighbour>,
}

struct Neighbour {
    hops: u8,
    id: BoatId,
    heard_at: Time,
}

impl Slope {
    pub fn new(id: BoatId) -> Self {
        let at_shore = id == BoatId::SHORE;
        Self { at_shore, is_home: at_shore, neighbours: Vec::new() }
    }

    pub fn hops(&self) -> u8 {
        match self.neighbours.first() {
            _ if self.is_home => 0,
            _ if self.at_shore => UNREACHABLE,
            Some(nearest) => nearest.hops + 1,
            None => UNREACHABLE,
        }
    }

    pub fn heard(&mut self, now: Time, id: BoatId, hops: u8) {
        // A shore that stands by must not make a boat forget the one that leads.
        if (hops == 0) != (id == BoatId::SHORE) {
            return;
        }
        self.forget(id);
        if hops >= UNREACHABLE - 1 {
            return;
        }
        let place = self.neighbours.partition_point(|other| (other.hops, other.id) < (hops, id));
        self.neighbours.insert(place, Neighbour { hops, id, heard_at: now });
        self.neighbours.truncate(KEPT);
    }

    pub fn forget(&mut self, id: BoatId) {
        self.neighbours.retain(|neighbour| neighbour.id != id);
    }

    pub fn forget_the_silent(&mut self, now: Time) {
        self.neighbours.retain(|neighbour| now - neighbour.heard_at < FORGET_AFTER);
    }

    /// A neighbour that is nearer to shore. It is drawn afresh each time, so that one that swallows reports
    /// gets only its share.
    pub fn next_hop(&self, io: &mut Io) -> Option<BoatId> {
        let nearer = self.neighbours.partition_point(|neighbour| neighbour.hops < self.hops());
        io.rng.choice(&self.neighbours[..nearer]).map(|neighbour| neighbour.id)
    }

    /// The nearest with the lowest number, which its own neighbours will mostly name too; then some others.
    pub fn landmarks(&self, io: &mut Io) -> Vec<BoatId> {
        let mut named: Vec<_> = self.neighbours.iter().map(|neighbour| neighbour.id).collect();
        if let [_, others @ ..] = &mut named[..] {
            io.rng.shuffle(others);
        }
        named.truncate(NAMED);
        named
    }
}
