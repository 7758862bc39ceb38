//! How well symbols get through: to one neighbour, and in the worst place that the schedule has reached.
//!
//! Where a round brings nine tenths of a chunk, every hop takes two, and the last boat waits on the worst place. So
//! each beacon passes the worst figure towards shore, where the [coordinator](super::coordinator) usually is. A figure
//! never goes the other way, so it cannot circle, and it is gone as soon as its source stops giving it.

use driftnet_base::{BoatId, Fraction};

use super::link::Link;

/// A round in which two senders met says little about the next, so the figures of this many are kept.
const ROUNDS: usize = 5;
/// A place is as bad as it is for this share of the boats there.
const UNLUCKY: f64 = 0.35;
/// At least this many boats must hear badly, since one deaf boat says nothing of its place.
const MIN_BOATS: usize = 2;
/// A boat is out of reach after this many rounds. One or two can be lost beacons.
const UNHEARD_ROUNDS: u8 = 3;

/// One neighbour's delivery ratio, by its own account.
#[derive(Default)]
pub(super) struct Delivery {
    this_round: Option<Fraction>,
    /// The figures of the last rounds, newest first.
    earlier: [Option<Fraction>; ROUNDS],
    /// The figures of `earlier`, worst first. Rounds that are still to come are last.
    ranked: [Option<Fraction>; ROUNDS],
    /// Whether this boat alone is sending to the neighbour in this round, and at the full pace.
    pub is_ours: bool,
    /// Whether it is also sending a whole chunk.
    pub is_clear: bool,
    had_a_clear_round: bool,
    /// Whether the neighbour has spoken late enough in this round to have had a figure.
    pub has_reported: bool,
    pub link: Link,
    /// How many clear rounds in a row have brought the neighbour nothing.
    unheard: u8,
}

impl Delivery {
    pub fn hear(&mut self, delivery: Option<Fraction>) {
        self.this_round = delivery.or(self.this_round);
    }

    /// This boat's turn has been slowed, so the round says nothing of the link.
    pub fn doubt_this_round(&mut self) {
        (self.is_ours, self.is_clear) = (false, false);
    }

    pub fn this_round(&self) -> Option<Fraction> {
        self.this_round
    }

    pub fn is_listening(&self) -> bool {
        self.this_round.is_some()
    }

    /// Whether the neighbour does not hear us. The link may go one way, or a liar may be repeating its beacons.
    pub fn is_out_of_reach(&self) -> bool {
        self.unheard >= UNHEARD_ROUNDS
    }

    pub fn median(&self) -> Option<f64> {
        self.ranked[ROUNDS / 2].map(Fraction::get)
    }

    /// The best figure of the last few rounds. A storm spoils them all, and two senders that meet spoil only some.
    /// Until there are enough figures, they count only if one round is known to have been clear.
    pub fn best(&self) -> Fraction {
        let so_far = self.ranked.iter().flatten().max().filter(|_| self.had_a_clear_round);
        self.ranked[ROUNDS - 1].or(so_far.copied()).unwrap_or(Fraction::ONE)
    }

    pub fn end_round(&mut self) {
        let was_clear = std::mem::take(&mut self.is_clear);
        let was_ours = std::mem::take(&mut self.is_ours);
        self.link.end_round(self.this_round.filter(|_| was_ours));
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
    /// The two worst figures from further out in this round. The second counts, since the first may be false.
    told: [Option<Fraction>; 2],
    /// The boat that gave the worst figure, if it is unproven. Such a boat cannot give the second too.
    teller: Option<BoatId>,
    /// What counted in the last round.
    earlier: Option<Fraction>,
    /// Whether the worst figure counts by itself.
    one_will_do: bool,
}

impl WorstDelivery {
    pub fn get(&self) -> Fraction {
        let told = if self.one_will_do { self.told[0] } else { self.told[1] };
        [self.here, self.earlier, told].into_iter().flatten().min().unwrap_or(Fraction::ONE)
    }

    /// Takes the figure of a neighbour that is further from shore.
    pub fn hear(&mut self, witness: Option<BoatId>, figure: Fraction) {
        if witness.is_some() && witness == self.teller {
            return;
        }
        if self.told[0].is_none_or(|worst| figure < worst) {
            self.teller = witness;
        }
        let mut all = [self.told[0], self.told[1], Some(figure)];
        all.sort_unstable_by_key(|figure| (figure.is_none(), *figure));
        self.told = [all[0], all[1]];
    }

    /// `here` is the [best](Delivery::best) figure of each neighbour that is waiting for chunks.
    pub fn end_round(&mut self, mut here: Vec<Fraction>) {
        here.sort_unstable();
        let place = ((here.len() as f64 * UNLUCKY) as usize).max(MIN_BOATS - 1);
        let earlier = match self.told {
            [Some(only), None] => self.earlier.map(|earlier| earlier.max(only)),
            [_, second] => second,
        };
        *self = Self { here: here.get(place).copied(), earlier, ..Self::default() };
    }

    /// Beside other traffic the figure `here` is for this boat's own [links](super::link), so only one boat can tell of it.
    /// That boat could slow the fleet far more by telling of heavy traffic.
    pub fn end_round_beside_traffic(&mut self, here: Option<Fraction>) {
        *self = Self { here, earlier: self.told[0], one_will_do: true, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POOR: Fraction = Fraction(140);

    #[test]
    fn one_figure_is_not_enough_and_two_are_forgotten_with_their_source() {
        let mut worst = WorstDelivery::default();
        worst.hear(None, POOR);
        worst.end_round(vec![POOR, Fraction::ONE]);
        assert_eq!(worst.get(), Fraction::ONE);
        [Fraction::ZERO, POOR, Fraction::ONE].into_iter().for_each(|figure| worst.hear(None, figure));
        worst.end_round(Vec::new());
        assert_eq!(worst.get(), POOR);
        worst.end_round(Vec::new());
        assert_eq!(worst.get(), Fraction::ONE);
    }

    #[test]
    fn beside_other_traffic_one_figure_is_enough() {
        let mut worst = WorstDelivery::default();
        worst.end_round_beside_traffic(None);
        worst.hear(None, POOR);
        assert_eq!(worst.get(), POOR);
        (0..2).for_each(|_| worst.end_round_beside_traffic(None));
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

    /// After rounds in which the neighbour spoke, and gave these figures.
    fn after(is_clear: bool, figures: &[Option<u8>]) -> Delivery {
        let mut delivery = Delivery::default();
        for figure in figures {
            (delivery.is_clear, delivery.has_reported) = (is_clear, true);
            delivery.hear(figure.map(Fraction));
            delivery.end_round();
        }
        delivery
    }

    #[test]
    fn a_neighbour_is_judged_by_its_last_five_figures() {
        let delivery = after(false, &[Some(250), Some(10), Some(200), None, Some(140), Some(20), Some(180)]);
        assert_eq!((delivery.median(), delivery.best()), (Some(POOR.get()), Fraction(200)));
    }

    #[test]
    fn it_is_out_of_reach_once_it_has_had_nothing_of_three_clear_rounds_running() {
        assert!(after(true, &[None; 3]).is_out_of_reach());
        assert!(!after(false, &[None; 3]).is_out_of_reach());
        assert!(!after(true, &[None, None, Some(200), None, None]).is_out_of_reach());
    }

    #[test]
    fn a_place_is_as_bad_as_it_is_for_a_third_of_its_boats_and_for_two() {
        let worst = |poor, good| {
            let mut worst = WorstDelivery::default();
            worst.end_round([vec![Fraction::ONE; good], vec![POOR; poor]].concat());
            worst.get()
        };
        assert_eq!([worst(2, 1), worst(8, 12), worst(6, 14)], [POOR, POOR, Fraction::ONE]);
    }

    #[test]
    fn one_witness_cannot_give_both_figures() {
        let mut worst = WorstDelivery::default();
        let figures = [(1, Fraction::ZERO), (2, POOR), (1, Fraction::ZERO)].map(|(boat, figure)| {
            worst.hear(Some(BoatId(boat)), figure);
            worst.get()
        });
        assert_eq!(figures, [Fraction::ONE, POOR, POOR]);
    }
}
