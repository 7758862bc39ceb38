//! Most radios defer to senders that are too far off to decode, and two that defer to each other get half a round each.
//! A boat is not told how far that is, so it learns it.
//!
//! A boat sends too rarely to learn from its own turns. But it listens in most rounds, and can time its sender. The
//! sender says how far off the nearest other winner is, so each round is a trial of one gap: slowed, or not. No
//! neighbour's word can make a turn slow, and a trial that was put down to the wrong winner is outvoted.
//!
//! One boat's trials are still few, and an error of a tenth costs a tenth. But the fleet's radios are alike. So each
//! claim says what its boat has found, and a gap in metres is judged by the middle of those figures.

use driftnet_base::{BoatId, Recent};

use super::{Gap, arrivals::Arrivals, guard, samples::quantile};

/// Each round gives about one trial. Older trials are forgotten, so a wrong limit does not last.
const TRIALS_KEPT: usize = 96;
/// The clear turns that a boat's first, second and later slowed turns each outweigh. Real air has no sharp limit, and a
/// gap that slows one turn in seven is worth avoiding. But one or two slowed turns may be the work of an unheard winner.
const CLASH_COSTS: [i32; 3] = [2, 2, 6];
/// The limit lies halfway from the widest gap that slowed a turn to the next trial, but at most this much wider.
const MARGIN: f64 = 1.2;
/// A boat also avoids the senders that slowed its own last few turns, however far off they seem.
const TURNS_KEPT: usize = 4;
/// The figures of this many winners are kept.
const FIGURES_KEPT: usize = 24;
/// The figures count once this share of the winners has found any interferer.
const MIN_FINDERS: f64 = 0.3;
/// With fewer figures than this, a liar's would weigh in the result, so a boat goes by its own.
const MIN_FIGURES: usize = 4;
/// The quantile of the figures that is believed. It lies a little above the median, since a limit is found from below.
const BELIEVED: f64 = 0.6;
/// A pace that was this much too quick may have made turns late with no interferer at all.
const TOO_QUICK: f64 = 1.3;

/// A sender out of our range that our radio may yet defer to.
#[derive(Clone, Copy)]
pub(super) struct Interferer {
    pub boat: BoatId,
    pub gap: Gap,
    pub is_stronger: bool,
}

/// What this round has shown so far of senders that slow each other.
#[derive(Default)]
pub(super) struct Slowdowns {
    /// The winner that is likeliest to slow this boat's turn.
    pub suspect: Option<Interferer>,
    /// Whether this boat's turn has been slowed.
    pub is_slowed: bool,
    /// A neighbour that has a turn, and its gap to the nearest other winner.
    pub trial: Option<(BoatId, Gap)>,
    /// The first neighbour whose turn was heard to be slowed.
    pub slow_sender: Option<BoatId>,
}

impl Slowdowns {
    pub fn hear_turn(&mut self, sender: BoatId, is_slowed: bool) {
        self.slow_sender = self.slow_sender.or(is_slowed.then_some(sender));
    }
}

#[derive(Default)]
pub(super) struct Interferers {
    /// Each gap, and whether the turn was slowed.
    trials: Recent<(Gap, bool), TRIALS_KEPT>,
    /// The widest gap to avoid by those trials, by overlap and in metres.
    limits: [f64; 2],
    /// The limits in metres that other boats have found.
    figures: Recent<(BoatId, u16), FIGURES_KEPT>,
    /// The limit in metres that is believed, from all the figures together.
    metres: f64,
    slowed_us: Recent<Option<BoatId>, TURNS_KEPT>,
    /// The shortest frame time at which any of this was learnt.
    quickest: Option<u32>,
}

impl Interferers {
    /// Call in each round. Forgets what was learnt at a pace that the radio could not keep, as in a false schedule.
    /// No later trial would undo that, since senders that avoid each other are never tried together.
    pub fn set_pace(&mut self, frame_time: u32) {
        if self.quickest.is_some_and(|quickest| f64::from(frame_time) > f64::from(quickest) * TOO_QUICK) {
            *self = Self::default();
        }
        self.quickest = Some(self.quickest.map_or(frame_time, |quickest| quickest.min(frame_time)));
    }

    /// Whether to leave the round to this sender, if it is stronger.
    pub fn contains(&self, boat: BoatId, gap: Gap) -> bool {
        self.is_too_near(gap) || self.slowed_us.contains(&Some(boat))
    }

    /// Whether any two senders that are this far apart defer to each other.
    pub fn is_too_near(&self, gap: Gap) -> bool {
        f64::from(gap.width) < if gap.is_in_metres { self.metres } else { self.limits[0] }
    }

    /// This boat's own figure, for its claims.
    pub fn sense(&self) -> u16 {
        self.limits[1] as u16
    }

    /// Takes a winner's figure.
    pub fn hear(&mut self, boat: BoatId, sense: u16) {
        self.figures.retain(|it| it.0 != boat);
        self.figures.push((boat, sense));
        self.pool();
    }

    fn pool(&mut self) {
        let all = self.figures.iter().map(|it| f64::from(it.1)).chain([self.limits[1]]);
        let found: Vec<_> = all.filter(|&it| it > 0.0).collect();
        let are_enough = found.len() as f64 > MIN_FINDERS * (self.figures.len() + 1) as f64;
        self.metres = match found.len() {
            _ if !are_enough => 0.0,
            ..MIN_FIGURES => self.limits[1],
            _ => quantile(found.into_iter(), BELIEVED).unwrap_or(0.0),
        };
    }

    /// Learns from the turn that this boat heard, and from its own if it `has_won` the round.
    pub fn end_round(&mut self, round: &Slowdowns, has_won: bool, arrivals: &Arrivals) {
        let &Slowdowns { suspect, is_slowed, trial, slow_sender } = round;
        if let Some((sender, gap)) = trial
            && (slow_sender == Some(sender) || guard::showed(arrivals, sender))
        {
            self.learn(gap, slow_sender == Some(sender));
        }
        if has_won {
            suspect.iter().for_each(|it| self.learn(it.gap, is_slowed));
            self.end_turn(suspect.filter(|_| is_slowed).map(|it| it.boat));
        }
    }

    /// Call after each of this boat's turns, with the sender that seems to have slowed it.
    pub fn end_turn(&mut self, slowed_by: Option<BoatId>) {
        self.slowed_us.push(slowed_by);
    }

    /// Takes a turn as a trial, and sets the limit that would have done best over all of them.
    pub fn learn(&mut self, gap: Gap, was_slowed: bool) {
        self.trials.push((gap, was_slowed));
        let mut trials: Vec<_> =
            self.trials.iter().filter(|it| it.0.is_in_metres == gap.is_in_metres).collect();
        trials.sort_by_key(|&&(gap, was_slowed)| (gap.width, was_slowed));
        let (mut gain, mut best, mut limit, mut clashes) = (0, 0, 0.0, 0);
        for (at, (gap, was_slowed)) in trials.iter().enumerate() {
            gain += if *was_slowed { CLASH_COSTS[clashes.min(CLASH_COSTS.len() - 1)] } else { -1 };
            clashes += usize::from(*was_slowed);
            if gain > best {
                let (width, next) =
                    (f64::from(gap.width), trials.get(at + 1).map_or(u32::MAX, |it| it.0.width));
                best = gain;
                limit = width.midpoint(next.into()).min(width * MARGIN) + 0.5;
            }
        }
        self.limits[usize::from(gap.is_in_metres)] = limit;
        self.pool();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of some gaps are avoided after these trials.
    fn avoided(trials: &[(u32, bool)]) -> [bool; 4] {
        let (mut interferers, gap) = (Interferers::default(), |width| Gap { width, is_in_metres: true });
        trials.iter().for_each(|&(width, was_slowed)| interferers.learn(gap(width), was_slowed));
        assert!(!interferers.contains(BoatId(1), Gap { width: 1, is_in_metres: false }));
        [1000, 1450, 1550, 2400].map(|width| interferers.contains(BoatId(1), gap(width)))
    }

    #[test]
    fn the_limit_lies_between_the_turns_that_were_slowed_and_those_that_were_not() {
        assert_eq!(avoided(&[(1200, false)]), [false; 4]);
        assert_eq!(avoided(&[(1200, true)]), [true, false, false, false]);
        assert_eq!(avoided(&[(1200, true), (1420, true), (1560, false)]), [true, true, false, false]);
    }

    #[test]
    fn a_clash_with_an_unknown_sender_is_outvoted() {
        let trials = [(1420, true), (1560, false), (1700, false), (2500, true)];
        assert_eq!(avoided(&trials), [true, true, false, false]);
    }

    #[test]
    fn a_gap_that_is_often_clear_is_avoided_once_clashes_are_common() {
        let rare = [[(1500, true)].as_slice(), &[(1400, false); 4], &[(1520, false)]].concat();
        let common = [rare.as_slice(), &[(1100, true); 2]].concat();
        assert_eq!((avoided(&rare), avoided(&common)), ([false; 4], [true, true, false, false]));
    }

    #[test]
    fn a_limit_is_forgotten_with_its_trials() {
        let trials = [[(2500, true)].as_slice(), &[(3000, false); TRIALS_KEPT]].concat();
        assert_eq!((avoided(&trials[..TRIALS_KEPT]), avoided(&trials)), ([true; 4], [false; 4]));
    }

    #[test]
    fn a_boat_goes_by_what_most_winners_have_found() {
        let limit = |own, figures: &[u16]| {
            let mut interferers = Interferers::default();
            interferers.learn(Gap { width: own, is_in_metres: true }, true);
            (0..).zip(figures).for_each(|(boat, &sense)| interferers.hear(BoatId(boat), sense));
            interferers.metres as u32
        };
        assert_eq!(limit(1000, &[1500, 1500, 1500, 0]), 1500);
        assert_eq!(limit(4000, &[0, 0, 0, 0]), 0);
        assert_eq!([limit(1000, &[u16::MAX]), limit(1000, &[u16::MAX, 1200, 1200])], [1200; 2]);
    }

    #[test]
    fn what_was_learnt_at_too_quick_a_pace_is_forgotten() {
        let (mut interferers, gap) = (Interferers::default(), Gap { width: 2000, is_in_metres: true });
        interferers.set_pace(3450);
        interferers.learn(gap, true);
        let is_avoided = [3600, 6250].map(|frame_time| {
            interferers.set_pace(frame_time);
            interferers.is_too_near(gap)
        });
        assert_eq!(is_avoided, [true, false]);
    }

    #[test]
    fn a_sender_that_slowed_us_is_avoided_for_a_few_turns_however_far_off() {
        let (mut interferers, gap) = (Interferers::default(), Gap { width: 9000, is_in_metres: true });
        interferers.end_turn(Some(BoatId(1)));
        assert!(interferers.contains(BoatId(1), gap) && !interferers.contains(BoatId(2), gap));
        (0..TURNS_KEPT).for_each(|_| interferers.end_turn(None));
        assert!(!interferers.contains(BoatId(1), gap));
    }
}
