//! On links a broadcast is one frame for each neighbour, and in a crowd that alone can break a cap. So under a cap,
//! what is for every neighbour and can wait goes to one at a time.

use bytes::Bytes;
use driftnet_base::Recent;
use driftnet_release::BoatId;

use crate::{Radio, Time};

/// Every kind is sent again if it is still needed, so the oldest can be dropped.
const MOST: usize = 4;
/// They take one part in this many of what the cap allows.
const PARTS: u32 = 2;

#[derive(Default)]
pub(crate) struct Circulars {
    /// Each with the neighbours that have yet to get it.
    waiting: Recent<(Bytes, Vec<BoatId>), MOST>,
    next_at: Time,
}

impl Circulars {
    pub fn add(&mut self, datagram: Bytes, neighbours: Vec<BoatId>) {
        if !neighbours.is_empty() {
            self.waiting.push((datagram, neighbours));
        }
    }

    /// Made-up names must not hold up circulars once they are forgotten.
    pub fn keep_to(&mut self, neighbours: &driftnet_base::Neighbours) {
        for (_, waiting) in self.waiting.iter_mut() {
            waiting.retain(|&boat| neighbours.contains(boat));
        }
        self.waiting.retain(|(_, waiting)| !waiting.is_empty());
    }

    pub fn deadline(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.next_at }
    }

    /// A copy that is due, if there is one. The circulars take turns, and neighbours come in no order.
    pub fn poll(
        &mut self,
        now: Time,
        radio: &Radio,
        rng: &mut driftnet_base::Rng,
    ) -> Option<(BoatId, Bytes)> {
        let count = Some(self.waiting.len()).filter(|_| now >= self.deadline())?;
        let (datagram, neighbours) = self.waiting.iter_mut().nth(rng.usize(..count))?;
        let copy = (neighbours.swap_remove(rng.usize(..neighbours.len())), datagram.clone());
        self.waiting.retain(|(_, neighbours)| !neighbours.is_empty());
        self.next_at = now + radio.airtime(copy.1.len()) * PARTS;
        Some(copy)
    }
}
