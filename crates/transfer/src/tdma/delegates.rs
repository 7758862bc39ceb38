//! Who takes part in elections. A few dozen boats in each neighbourhood do, however crowded it is, and the rest only
//! listen. So neither the talk nor the lists of neighbours grow with the crowd.
//!
//! - A boat is a **delegate** if few delegates around it have a lower rank. That makes them an even sample of a crowd.
//! - It is one too while a delegate further from shore names it as a parent. That keeps a crowd's only relay in.
//! - Any other boat **volunteers** while its needs are not those of a boat that speaks, and are among the greatest.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use driftnet_base::{BitSet, BoatId, Neighbours, Time, seconds};

use super::{Config, peer::Peer};
use crate::Context;

/// A delegate stays one until it is over the limit by one part in this many, so that lost beacons do not change roles.
const STICKINESS: usize = 4;
/// A few hellos in a row.
const NAMED_FOR: Duration = seconds(90);

#[derive(Default)]
pub(super) struct Role {
    pub is_delegate: bool,
    named_until: Time,
    /// The reach of each neighbour that is nearer to shore.
    reaches: BTreeMap<BoatId, u16>,
}

impl Role {
    /// A delegate has named this boat as a parent.
    pub fn name(&mut self, now: Time) {
        (self.is_delegate, self.named_until) = (true, now + NAMED_FOR);
    }

    pub fn hear_reach(&mut self, neighbours: &Neighbours, from: BoatId, reach: u16) {
        if neighbours.is_nearer(from) {
            self.reaches.insert(from, reach);
        }
    }

    /// The neighbours to name: those that can feed the most boats at once. One that is a delegate already is preferred.
    pub fn parents(&self, config: &Config, is_delegate: impl Fn(BoatId) -> bool) -> Vec<BoatId> {
        let worth =
            |boat| f64::from(self.reaches[&boat]) * if is_delegate(boat) { config.incumbency } else { 1.0 };
        let mut parents: Vec<_> = self.reaches.keys().copied().collect();
        parents.sort_by_cached_key(|&boat| (Reverse(worth(boat) as u32), !is_delegate(boat), rank(boat)));
        parents.truncate(config.parents);
        parents
    }

    pub fn review(&mut self, cx: &Context, config: &Config, delegates: impl Iterator<Item = BoatId>) {
        let Context { now, id, neighbours, .. } = *cx;
        self.reaches.retain(|&boat, _| neighbours.is_nearer(boat));
        let lower = delegates.filter(|&other| rank(other) < rank(id)).count();
        let most = config.delegates + if self.is_delegate { config.delegates / STICKINESS } else { 0 };
        self.is_delegate = lower < most || now < self.named_until || id == BoatId::SHORE;
    }
}

/// The chance that a boat which `needs` these chunks begins to volunteer, or `None` if it has no reason to. `speakers`
/// are the boats that it would be served along with, and are a sample of a `crowd`.
pub(super) fn chance_to_volunteer(
    config: &Config,
    id: BoatId,
    needs: &BitSet,
    speakers: &[&Peer],
    crowd: usize,
) -> Option<f64> {
    let speaks_for_us =
        |peer: &&Peer| peer.needs.chunks == *needs && (peer.is_delegate || rank(peer.id) < rank(id));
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
