//! Who is in range, and whether any of them may know a record that we do not.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{Recent, seconds};
use driftnet_release::BoatId;

use crate::{Time, io::Io, wire::Digest};

/// More than any one radio cell can serve; it only bounds memory under a flood of false names.
const MAX_NEIGHBOURS: usize = 1024;
/// Several hellos in a row, even in a crowd.
const FORGET_AFTER: Duration = seconds(60);
/// A strange digest that is not heard again stops counting after this long.
const DOUBT_FOR: Duration = seconds(15);
const DIGESTS_KEPT: usize = 16;

pub(super) struct Neighbours {
    heard: BTreeMap<BoatId, (Digest, Time)>,
    /// Our own recent digests. A neighbour with one of them knows nothing that we do not.
    outgrown: Recent<Digest, DIGESTS_KEPT>,
}

impl Neighbours {
    pub fn new(own: Digest) -> Self {
        let mut outgrown = Recent::default();
        outgrown.push(Digest::default());
        outgrown.push(own);
        Self { heard: BTreeMap::new(), outgrown }
    }

    pub fn heard(&mut self, io: &mut Io, boat: BoatId, digest: Digest) {
        if self.heard.insert(boat, (digest, io.now)).is_none() {
            if self.heard.len() > MAX_NEIGHBOURS {
                let quietest = self.heard.iter().min_by_key(|(_, (_, at))| *at).map(|(&boat, _)| boat);
                self.heard.retain(|&boat, _| Some(boat) != quietest);
            }
            io.set_neighbours(self.heard.keys().copied().collect());
        }
    }

    pub fn forget_the_silent(&mut self, io: &mut Io) {
        self.heard.retain(|_, &mut (_, at)| io.now - at < FORGET_AFTER);
        io.set_neighbours(self.heard.keys().copied().collect());
    }

    pub fn outgrow(&mut self, own: Digest) {
        self.outgrown.push(own);
    }

    pub fn digest_of(&self, boat: BoatId) -> Option<Digest> {
        self.heard.get(&boat).map(|&(digest, _)| digest)
    }

    pub fn may_know_more(&self, now: Time) -> bool {
        self.heard.values().any(|&(digest, at)| now - at < DOUBT_FOR && !self.outgrown.contains(&digest))
    }
}
