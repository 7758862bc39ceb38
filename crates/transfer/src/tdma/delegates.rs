//! Who takes part in elections. A few dozen boats in each neighbourhood do, however crowded it is, and the rest only
//! listen. So neither the talk nor the lists of neighbours grow with the crowd.
//!
//! - A boat is a **delegate** if few delegates around it have a lower rank. That makes them an even sample of a crowd.
//! - It is one too while a delegate further from shore names it as a parent. That keeps a crowd's only relay in.
//! - Any other boat **volunteers** while its needs are not those of a boat that speaks, and are among the greatest.

use std::time::Duration;

use driftnet_base::{BitSet, BoatId, Neighbours, Time, seconds};

use super::{Config, peer::Peer};

/// A few hellos in a row.
const NAMED_FOR: Duration = seconds(90);

#[derive(Default)]
pub(super) struct Role {
    pub is_delegate: bool,
    named_until: Time,
}

impl Role {
    /// A delegate has named this boat as a parent.
    pub fn name(&mut self, now: Time) {
        (self.is_delegate, self.named_until) = (true, now + NAMED_FOR);
    }

    pub fn review(&mut self, now: Time, id: BoatId, config: &Config, delegates: impl Iterator<Item = BoatId>) {
        let lower = delegates.filter(|&other| rank(other) < rank(id)).count();
        self.is_delegate = lower < config.delegates || now < self.named_until || id == BoatId::SHORE;
    }
}

/// The neighbours nearer to shore that a delegate names. It prefers those that are delegates already.
pub(super) fn parents(config: &Config, neighbours: &Neighbours, is_delegate: impl Fn(BoatId) -> bool) -> Vec<BoatId> {
    let mut nearer: Vec<_> = neighbours.nearer().collect();
    nearer.sort_by_cached_key(|&boat| (!is_delegate(boat), rank(boat)));
    nearer.truncate(config.parents);
    nearer
}

/// The chance that a boat which `needs` these chunks begins to volunteer, or `None` if it has no reason to. `speakers`
/// are the boats that it would be served along with, and are a sample of a `crowd`.
pub(super) fn chance_to_volunteer(config: &Config, id: BoatId, needs: &BitSet, speakers: &[&Peer], crowd: usize) -> Option<f64> {
    let speaks_for_us = |peer: &&Peer| peer.needs.chunks == *needs && (peer.is_delegate || rank(peer.id) < rank(id));
    let needier = speakers.iter().filter(|peer| peer.needs.chunks.len() > needs.len()).count();
    let has_reason = !needs.is_empty() && needier < config.volunteers && !speakers.iter().any(speaks_for_us);
    // The share of the sample that is needier tells how many others have as good a reason.
    let rivals = crowd as f64 * (needier + 1) as f64 / (speakers.len() + 1) as f64;
    has_reason.then(|| config.volunteers as f64 / rivals)
}

/// A fixed shuffle of the boats. Their numbers were given out in batches, which may well lie together.
fn rank(boat: BoatId) -> u16 {
    boat.0.wrapping_mul(40503)
}
