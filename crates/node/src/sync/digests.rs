//! Whether any neighbour may know a record that we do not, going by the digests in their hellos.

use std::time::Duration;

use driftnet_base::{Neighbours, Recent, Time, seconds};

use crate::wire::Digest;

/// A strange digest that is not heard again stops counting after this long.
const DOUBT_FOR: Duration = seconds(15);
const KEPT: usize = 16;

/// Our own recent digests. A neighbour with one of them knows nothing that we do not.
pub(super) struct Digests(Recent<Digest, KEPT>);

impl Digests {
    pub fn new(own: Digest) -> Self {
        let mut digests = Self(Recent::default());
        digests.add(Digest::default());
        digests.add(own);
        digests
    }

    pub fn add(&mut self, own: Digest) {
        self.0.push(own);
    }

    pub fn any_is_strange(&self, now: Time, neighbours: &Neighbours) -> bool {
        let mut recent = neighbours.iter().filter(|(_, neighbour)| now - neighbour.greeted_at < DOUBT_FOR);
        recent.any(|(_, neighbour)| !self.0.contains(&Digest(neighbour.digest)))
    }
}
