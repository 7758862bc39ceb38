//! A strategy counts in symbols, so it is told of one for every two halves from a sender. Its ratios then hold for halves
//! too, and a liar cannot pass for a steady sender on half the air.

use driftnet_base::{BoatId, Recent};

/// With more senders than this at once, none of them is heard well.
const MAX_SENDERS: usize = 8;

/// The senders from which an odd number of halves has come.
#[derive(Default)]
pub(crate) struct Pairs(Recent<BoatId, MAX_SENDERS>);

impl Pairs {
    /// Call for each half that is heard. Returns whether it makes a pair.
    pub fn hear(&mut self, from: BoatId) -> bool {
        let was_odd = self.0.take(|&boat| boat == from).is_some();
        if !was_odd {
            self.0.push(from);
        }
        was_odd
    }
}
