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
    is_clear: bool,
    had_a_clear_round: bool,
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
    /// Until there are enough, it takes one that is known to have had a single sender.
    pub fn at_best(&self) -> Fraction {
        let so_far = self.ranked.iter().flatten().max().filter(|_| self.had_a_clear_round);
        self.ranked[ROUNDS - 1].or(so_far.copied()).unwrap_or(Fraction::ONE)
    }

    /// A round is clear if this boat alone is sending to it, and at the full pace.
    pub fn expect_a_clear_round(&mut self, is_clear: bool) {
        self.is_clear = is_clear;
    }

    pub fn end_round(&mut self) {
        let was_clear = std::mem::take(&mut self.is_clear);
        if self.is_listening() {
            self.had_a_clear_round |= was_clear;
            self.earlier.rotate_right(1);
            self.earlier[0] = self.this_round.take();
            self.ranked = self.earlier;
            self.ranked.sort_unstable_by_key(|&delivery| (delivery.is_none(), delivery));
        }
    }
}
