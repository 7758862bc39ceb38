//! A real daemon notes on disk when its detector first may have had a rolled-back version, so that a restart does not
//! put off the deadline for `stop`. This is the simulator's note, which can always be written.

use std::{mem, time::Duration};

use driftnet_node::Node;
use driftnet_release::TrackName;

use crate::units::Micros;

#[derive(Default)]
pub(super) struct Suspicion {
    pub track: TrackName,
    since: Option<Micros>,
    /// Whether this run of the daemon has a suspicion, and whether it has had any.
    is_noted: bool,
    has_had_one: bool,
}

impl Suspicion {
    pub fn new(track: TrackName) -> Self {
        Self { track, ..Self::default() }
    }

    pub fn outlive_the_daemon(&mut self) {
        (self.is_noted, self.has_had_one) = (false, false);
    }

    pub fn remove(&mut self) {
        self.since = None;
    }

    /// Keeps the note in line with the node. Only the first suspicion after a start can continue one from before it.
    pub fn follow(&mut self, now: Micros, node: &mut Node) {
        // A station can lose a track's declaration with its records.
        if node.ledgers().iter().all(|ledger| ledger.track() != self.track) {
            return;
        }
        let spent = node.suspicion(self.track);
        if mem::replace(&mut self.is_noted, spent.is_some()) == spent.is_some() {
            return;
        }
        let Some(spent) = spent else { return self.remove() };
        let since = now.saturating_sub(spent.as_micros() as Micros);
        let noted = *self.since.get_or_insert(since);
        if !mem::replace(&mut self.has_had_one, true) && noted < since {
            node.resume_suspicion(self.track, Duration::from_micros(since - noted));
        }
    }
}
