//! How well symbols reach a neighbour, by its own account.

use crate::wire::Fraction;

/// A round in which two senders met says little about the next, so the median of this many counts.
const ROUNDS: usize = 5;

#[derive(Default)]
pub(super) struct Reception {
    this_round: Option<Fraction>,
    /// Newest first.
    earlier: [Option<Fraction>; ROUNDS],
    /// The same, worst first. Rounds that are still to come count as the best.
    ranked: [Option<Fraction>; ROUNDS],
}

impl Reception {
    pub fn hear(&mut self, delivery: Option<Fraction>) {
        self.this_round = delivery.or(self.this_round);
    }

    pub fn is_listening(&self) -> bool {
        self.this_round.is_some()
    }

    pub fn latest(&self) -> Option<f64> {
        self.this_round.or(self.earlier[0]).map(Fraction::get)
    }

    pub fn usual(&self) -> Option<f64> {
        self.ranked[ROUNDS / 2].map(Fraction::get)
    }

    /// The best of its last few rounds. Weather spoils them all, and two senders that meet spoil only some.
    pub fn at_best(&self) -> Fraction {
        self.ranked[ROUNDS - 1].unwrap_or(Fraction::ONE)
    }

    pub fn end_round(&mut self) {
        if self.is_listening() {
            self.earlier.rotate_right(1);
            self.earlier[0] = self.this_round.take();
            self.ranked = self.earlier;
            self.ranked.sort_unstable_by_key(|&delivery| (delivery.is_none(), delivery));
        }
    }
}
