//! How well symbols reach a neighbour, by its own account.

/// A round in which two senders met says little about the next, so the median of this many counts.
const ROUNDS: usize = 5;

/// Figures are as in a ballot: out of 255, and zero for none.
#[derive(Default)]
pub(super) struct Reception {
    this_round: u8,
    /// Newest first.
    earlier: [u8; ROUNDS],
    usual: u8,
}

impl Reception {
    pub fn hear(&mut self, delivery: u8) {
        if delivery > 0 {
            self.this_round = delivery;
        }
    }

    pub fn is_listening(&self) -> bool {
        self.this_round > 0
    }

    pub fn latest(&self) -> Option<f64> {
        share(self.this_round).or(share(self.earlier[0]))
    }

    pub fn usual(&self) -> Option<f64> {
        share(self.usual)
    }

    /// The best of its last few rounds. Weather spoils them all, and two senders that meet spoil only some.
    pub fn at_best(&self) -> u8 {
        self.earlier.iter().map(|&delivery| if delivery == 0 { u8::MAX } else { delivery }).fold(0, u8::max)
    }

    pub fn end_round(&mut self) {
        if self.is_listening() {
            self.earlier.rotate_right(1);
            self.earlier[0] = std::mem::take(&mut self.this_round);
            let mut sorted = self.earlier;
            // Rounds that are still to come count as the best.
            sorted.sort_unstable_by_key(|delivery| delivery.wrapping_sub(1));
            self.usual = sorted[ROUNDS / 2];
        }
    }
}

fn share(delivery: u8) -> Option<f64> {
    (delivery > 0).then(|| f64::from(delivery) / 255.0)
}
