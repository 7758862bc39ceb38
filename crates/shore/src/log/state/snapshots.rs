//! How a snapshot is taken into the state. Its writer may have lacked some entries, or may not know every part.

use serde::{Deserialize, Serialize};

use driftnet_release::TrackName;

use super::State;
use crate::log::Position;

/// Raise this in each release that adds to the state, at any depth.
const EDITION: u32 = 1;

/// How much a state knows. A snapshot of 0.4.0 or earlier does not say, and has edition zero.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Coverage {
    edition: u32,
    /// The parts that this edition has added know nothing of so many entries, for which an older snapshot had to stand.
    lacks: u64,
}

impl Coverage {
    pub(super) fn unstated() -> Self {
        Self { edition: 0, lacks: 0 }
    }

    fn is_less_than(self, other: Self) -> bool {
        (self.edition, other.lacks) < (other.edition, self.lacks)
    }
}

impl Default for Coverage {
    fn default() -> Self {
        Self { edition: EDITION, lacks: 0 }
    }
}

/// Two states that hold the same facts are the same, however they came by them.
impl PartialEq for Coverage {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl State {
    pub(in crate::log) fn is_of_an_earlier_release(&self) -> bool {
        self.coverage.edition < EDITION
    }

    /// A snapshot stands in for entries that are archived or lost. If more entries have been applied than it sums up, then
    /// some came too late for it, and this state is the better one. So it is after as many, if the snapshot knows less of
    /// them. The latest order counts, whichever of the two has it.
    pub(super) fn take_in(&mut self, snapshot: &Self, at: Position) {
        let steering = self.steering.merged_with(&snapshot.steering);
        let restores = &self.restores | &snapshot.restores;
        let air_order = self.air_order.into_iter().chain(snapshot.air_order).max_by_key(|it| it.number);
        let approvals = self.approvals.merged_with(&snapshot.approvals);
        let mut tokens = self.tokens.merged_with(&snapshot.tokens, at);
        // Only a side that knows of every restore can say that a token is not suspended.
        let informed = [snapshot, &*self].map(|it| (it.restores == restores).then_some(&it.tokens.valid));
        for (hash, token) in &mut tokens.valid {
            let known = informed.iter().flatten().find_map(|valid| valid.get(hash));
            token.is_suspended = known.is_none_or(|it| it.is_suspended);
        }
        let merged = |&track: &TrackName| {
            (track, self.track(track).steering.merged_with(&snapshot.track(track).steering))
        };
        let of_tracks: Vec<_> = self.tracks.keys().chain(snapshot.tracks.keys()).map(merged).collect();
        let knows_less = snapshot.coverage.is_less_than(self.coverage);
        if snapshot.applied > self.applied || snapshot.applied == self.applied && !knows_less {
            let own = std::mem::replace(self, snapshot.clone());
            self.branches = own.branches.updated_by(&snapshot.branches);
            if snapshot.is_of_an_earlier_release() {
                self.coverage = Coverage { edition: EDITION, lacks: snapshot.applied };
                self.keep_what_it_lacks(own);
            } else {
                self.coverage.edition = EDITION;
            }
        }
        self.steering = steering;
        (self.tokens, self.restores, self.air_order) = (tokens, restores, air_order);
        self.approvals = approvals;
        for (track, steering) in of_tracks {
            self.tracks.entry(track).or_default().steering = steering;
        }
    }

    /// For a snapshot of an earlier release that sums up entries which `own` has missed. Every part is named, so that a new one
    /// cannot be overlooked.
    fn keep_what_it_lacks(&mut self, own: Self) {
        let Self {
            // These are merged with every snapshot.
            steering: _,
            branches: _,
            tokens: _,
            approvals: _,
            restores: _,
            air_order: _,
            coverage: _,
            // Every release that can share a log with this one knows these.
            applied: _,
            amendments: _,
            instructions: _,
            releases: _,
            newest_ordered: _,
            stage_to_send: _,
            without_fallback: _,
            deliveries: _,
            exposures,
            own_stages,
            own_orders,
            clones,
            doubts,
            tracks,
        } = own;
        (self.doubts, self.own_orders) = (doubts, own_orders);
        // Neither of these ever becomes empty again, so a writer that has none does not know them.
        if self.clones.is_unused() {
            self.clones = clones;
        }
        if self.exposures.partings.is_empty() {
            self.exposures.partings = exposures.partings;
        }
        self.own_stages.keep_what_it_lacks(own_stages);
        tracks.into_iter().for_each(|(track, own)| self.track_mut(track).keep_what_it_lacks(own));
    }
}
