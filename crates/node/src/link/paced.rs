//! Paced broadcasts. On links a broadcast is one frame for each neighbour, and in a crowd that alone can break a cap.
//! So under a cap, a broadcast that can wait goes to one neighbour at a time.

use driftnet_base::{BoatId, Neighbours, Radio, Recent, Rng, Time};

use crate::wire::Unsealed;

/// Every kind is sent again if it is still needed, so the oldest can be dropped.
const MOST_WAITING: usize = 4;
/// Paced broadcasts take one part in this many of what the cap allows.
const PARTS: u32 = 2;

#[derive(Default)]
pub(super) struct Paced {
    /// Each with the neighbours that have yet to get it, or `None` before its first copy.
    waiting: Recent<(Unsealed, Option<Vec<BoatId>>), MOST_WAITING>,
    next_at: Time,
}

impl Paced {
    pub fn add(&mut self, datagram: Unsealed) {
        self.waiting.push((datagram, None));
    }

    pub fn deadline(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.next_at }
    }

    /// A copy that is due, if there is one. The broadcast and the neighbour are both drawn at random.
    pub fn poll(
        &mut self,
        now: Time,
        radio: &Radio,
        rng: &mut Rng,
        neighbours: &Neighbours,
    ) -> Option<(BoatId, Unsealed)> {
        let count = Some(self.waiting.len()).filter(|_| now >= self.deadline())?;
        let (datagram, left) = self.waiting.iter_mut().nth(rng.usize(..count))?;
        let left = left.get_or_insert_with(|| neighbours.iter().map(|(boat, _)| boat).collect());
        // Made-up names must not hold up a broadcast once they are forgotten.
        left.retain(|&boat| neighbours.contains(boat));
        let copy = rng.choice(0..left.len()).map(|at| (left.swap_remove(at), datagram.clone()));
        self.next_at = now + radio.airtime(datagram.datagram_size()) * PARTS;
        self.waiting.retain(|(_, left)| left.as_ref().is_none_or(|left| !left.is_empty()));
        copy
    }
}
