//! How well symbols get through: to one neighbour, and in the worst place that the schedule has reached.
//!
//! Where a round brings nine tenths of a chunk, every hop takes two, and the last boat waits on the worst place. So
//! each beacon passes the worst figure towards shore, where the [coordinator](super::coordinator) usually is. A figure
//! never goes the other way, so it cannot circle, and it is gone as soon as its source stops giving it.

use driftnet_base::Fraction;

/// A round in which two senders met says little about the next, so this many are kept.
const ROUNDS: usize = 5;
/// A place is as bad as it is for this share of the boats there, and for at least two. One deaf boat does not count.
const UNLUCKY: f64 = 0.35;
const FEWEST_BOATS: usize = 2;
/// A boat is out of reach after this many rounds. One or two can be lost beacons.
const UNHEARD_ROUNDS: u8 = 3;

/// One neighbour's delivery ratio, by its own account.
#[derive(Default)]
pub(super) struct Delivery {
    this_round: Option<Fraction>,
    /// Newest first.
    earlier: [Option<Fraction>; ROUNDS],
    /// The same, worst first. Rounds that are still to come are last.
    ranked: [Option<Fraction>; ROUNDS],
    /// Whether this boat alone is sending to it in this round, and at the full pace.
    pub is_clear: bool,
    had_a_clear_round: bool,
    /// Whether it has spoken late enough in this round to have had a figure.
    pub has_reported: bool,
    /// Such rounds in a row of which it has reported nothing.
    unheard: u8,
}

impl Delivery {
    pub fn hear(&mut self, delivery: Option<Fraction>) {
        self.this_round = delivery.or(self.this_round);
    }

    pub fn is_listening(&self) -> bool {
        self.this_round.is_some()
    }

    /// We hear it, and it does not hear us. The link may go one way, or a liar may be repeating its beacons.
    pub fn is_out_of_reach(&self) -> bool {
        self.unheard >= UNHEARD_ROUNDS
    }

    pub fn median(&self) -> Option<f64> {
        self.ranked[ROUNDS / 2].map(Fraction::get)
    }

    /// The best of its last few rounds. A storm spoils them all, and two senders that meet spoil only some. Until
    /// there are enough, it takes one that is known to have been clear.
    pub fn best(&self) -> Fraction {
        let so_far = self.ranked.iter().flatten().max().filter(|_| self.had_a_clear_round);
        self.ranked[ROUNDS - 1].or(so_far.copied()).unwrap_or(Fraction::ONE)
    }

    pub fn end_round(&mut self) {
        let was_clear = std::mem::take(&mut self.is_clear);
        if std::mem::take(&mut self.has_reported) && was_clear {
            self.unheard = if self.is_listening() { 0 } else { self.unheard.saturating_add(1) };
        }
        if self.is_listening() {
            self.had_a_clear_round |= was_clear;
            self.earlier.rotate_right(1);
            self.earlier[0] = self.this_round.take();
            self.ranked = self.earlier;
            self.ranked.sort_unstable_by_key(|&delivery| (delivery.is_none(), delivery));
        }
    }
}

/// The worst delivery ratio that this boat knows of, here or further from shore.
#[derive(Default)]
pub(super) struct WorstDelivery {
    here: Option<Fraction>,
    /// The two worst figures from further out in this round. The second counts, since the first may be altered.
    told: [Option<Fraction>; 2],
    /// What counted in the last round.
    earlier: Option<Fraction>,
}

impl WorstDelivery {
    pub fn get(&self) -> Fraction {
        [self.here, self.earlier, self.told[1]].into_iter().flatten().min().unwrap_or(Fraction::ONE)
    }

    /// From a neighbour that is further from shore.
    pub fn hear(&mut self, figure: Fraction) {
        let mut all = [self.told[0], self.told[1], Some(figure)];
        all.sort_unstable_by_key(|figure| (figure.is_none(), *figure));
        self.told = [all[0], all[1]];
    }

    /// `here` is the [best](Delivery::best) figure of each neighbour that is waiting for chunks.
    pub fn end_round(&mut self, mut here: Vec<Fraction>) {
        here.sort_unstable();
        let place = ((here.len() as f64 * UNLUCKY) as usize).max(FEWEST_BOATS - 1);
        let earlier = match self.told {
            [Some(only), None] => self.earlier.map(|earlier| earlier.max(only)),
            [_, second] => second,
        };
        *self = Self { here: here.get(place).copied(), told: [None; 2], earlier };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POOR: Fraction = Fraction(140);

    #[test]
    fn one_figure_is_not_enough_and_two_are_forgotten_with_their_source() {
        let mut worst = WorstDelivery::default();
        worst.hear(POOR);
        worst.end_round(vec![POOR, Fraction::ONE]);
        assert_eq!(worst.get(), Fraction::ONE);
        [Fraction::ZERO, POOR, Fraction::ONE].into_iter().for_each(|figure| worst.hear(figure));
        worst.end_round(Vec::new());
        assert_eq!(worst.get(), POOR);
        worst.end_round(Vec::new());
        assert_eq!(worst.get(), Fraction::ONE);
    }

    #[test]
    fn one_round_counts_only_if_it_was_clear() {
        for (is_clear, best) in [(true, POOR), (false, Fraction::ONE)] {
            let mut delivery = Delivery { is_clear, ..Delivery::default() };
            delivery.hear(Some(POOR));
            delivery.end_round();
            assert_eq!(delivery.best(), best);
        }
    }
}
