//! Between [short rests](super::short_rests), a sender that defers to others builds up no backlog, since each rest drains its
//! queue. It only ends every spell a few milliseconds late, which is less than the jitter and yet enough to break a cap.
//!
//! So each listener keeps a cumulative sum (CUSUM) of the air that a turn takes from the rests, beyond what the cap can bear. A
//! sender that is told of it *trims* its spells: it leaves their last slots empty. The senders that overrun most often have
//! jammed listeners, so silence is no good news. A sender keeps asking, and goes back to its slow start if nobody answers.

use driftnet_base::{BoatId, Recent, Spells};

use super::{round::Round, short_rests::Grid, timers, timing::Timing};

const SENDERS_KEPT: usize = 4;
/// A turn may take this share of the time from the rests.
const TOLERATED: f64 = 0.025;
/// A sender asks whether it overruns after this many symbols, and then in each spell until it is answered.
const SYMBOLS_BETWEEN_QUESTIONS: u32 = 30;
/// A lone listener on a bad link misses this many questions in a row about once in a hundred times.
const MOST_UNANSWERED: u32 = 10;
/// After a trim, complaints about this many more spells rest on the old evidence.
const SPELLS_TO_SETTLE: u32 = 2;
/// A turn that has trimmed this share of its spells is sharing the air with another.
const SHARING: f64 = 0.3;

/// What a listener has summed in one round.
#[derive(Default)]
pub(super) struct Overruns(Recent<Overrun, SENDERS_KEPT>);

/// Times are in microseconds, on the schedule's clock.
struct Overrun {
    sender: BoatId,
    sum: f64,
    at: u64,
}

impl Overruns {
    /// Takes the symbol of a `slot`, which arrives `now`. Returns whether its sender must be told unasked.
    pub fn hear(&mut self, timing: &Timing, sender: BoatId, slot: u32, now: u64) -> bool {
        let round = &timing.round;
        let Some(rests) = round.params.short_rests else { return false };
        let (frame, period) = (u64::from(round.params.frame_time), f64::from(rests.period));
        let spell_ends = round.slot(slot + round.until_rest(slot)).0 + frame;
        let left_the_air = now.saturating_sub((timing.schedule.latency + rests.jitter / 2).into());
        let in_the_rest = left_the_air.saturating_sub(spell_ends).min(frame);
        // Jitter alone makes a spell seem to overrun by an eighth of it.
        let for_each_spell =
            (TOLERATED * period).max(timers::TOLERATED_OVERRUN_US) + f64::from(rests.jitter) / 8.0;
        let earlier = self.0.take(|it| it.sender == sender);
        let left =
            earlier.map_or(0.0, |it| it.sum - for_each_spell * now.saturating_sub(it.at) as f64 / period);
        let sum = left.max(0.0) + in_the_rest as f64;
        let is_over = sum > timers::OVERRUN_LIMIT_US;
        self.0.push(Overrun { sender, sum: if is_over { sum / 2.0 } else { sum }, at: now });
        is_over
    }

    /// Whether to tell this sender that it overruns, if it asks.
    pub fn is_in_doubt(&self, sender: BoatId) -> bool {
        self.0.iter().any(|it| it.sender == sender && it.sum > timers::OVERRUN_LIMIT_US / 2.0)
    }
}

/// The slots that a turn uses between short rests.
pub(super) struct Trimming {
    /// The slots in a spell, and how many of the last are left empty.
    spell: u32,
    trimmed: u32,
    /// `Some` if the turn uses only the slots that begin in these. Two such turns fit in one spell, so neither need ask.
    pub thinned: Option<Spells>,
    /// The symbols since the last answer, and the questions.
    sent: u32,
    asked: u32,
}

/// What a turn must do after a symbol.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Check {
    Ask,
    StartSlowly,
}

impl Trimming {
    pub fn new(grid: Grid, frame_time: u32) -> Self {
        Self { spell: grid.slots(frame_time), trimmed: 0, thinned: None, sent: 0, asked: 0 }
    }

    pub fn allows(&self, round: &Round, slot: u32) -> bool {
        let is_in = |spells: Spells| {
            u128::from(round.slot(slot).0) % spells.period.as_micros() < spells.length().as_micros()
        };
        self.thinned.is_none_or(is_in) && (self.trimmed == 0 || round.until_rest(slot) >= self.trimmed)
    }

    /// A listener has heard an overrun, with a symbol so many slots `late`. Returns the slots after which it could hear another.
    pub fn trim(&mut self, late: u32) -> u32 {
        self.trimmed += late.saturating_sub(1).max(1);
        self.hear_answer();
        SPELLS_TO_SETTLE * self.spell
    }

    pub fn hear_answer(&mut self) {
        (self.sent, self.asked) = (0, 0);
    }

    pub fn is_sharing(&self) -> bool {
        f64::from(self.trimmed) >= SHARING * f64::from(self.spell)
    }

    pub fn has_failed(&self) -> bool {
        self.trimmed > self.spell / 2
    }

    /// Call for each symbol after the slow start. A question follows a spell's first, so that the answers come in the rest.
    pub fn sent(&mut self, round: &Round, slot: u32) -> Option<Check> {
        self.sent += 1;
        (self.sent >= SYMBOLS_BETWEEN_QUESTIONS && round.since_rest(slot) == 0).then_some(())?;
        self.asked += 1;
        if self.asked <= MOST_UNANSWERED {
            return Some(Check::Ask);
        }
        self.hear_answer();
        Some(Check::StartSlowly)
    }
}

#[cfg(test)]
mod tests {
    use driftnet_base::{Fraction, Rng};

    use super::*;
    use crate::tdma::{
        Params, Schedule, ShortRests,
        testing::{PARAMS, SCHEDULE, World, joined, round_at},
    };

    const JITTER: u32 = 10_000;
    /// Five slots in each spell.
    const SHORT: Params = Params {
        duty: Fraction(96),
        short_rests: Some(ShortRests { period: 83_008, jitter: JITTER }),
        ..PARAMS
    };

    fn round() -> Round {
        round_at(Schedule { params: SHORT, ..SCHEDULE }, 0)
    }

    fn trimming() -> Trimming {
        Trimming::new(Grid::of(&SHORT).unwrap(), SHORT.frame_time)
    }

    /// The first slot at which a listener speaks up, if every symbol of the turn is so many microseconds `late`.
    fn told_at(late: u64, trimming: &Trimming) -> Option<u32> {
        let mut timing = joined(&World::new(1).cx());
        timing.round = round();
        let (mut overruns, mut rng, round) = (Overruns::default(), Rng::with_seed(1), round());
        (0..round.slots).filter(|&slot| trimming.allows(&round, slot)).find(|&slot| {
            let on_its_way = SHORT.frame_time + SCHEDULE.latency + rng.u32(..JITTER);
            overruns.hear(&timing, BoatId(2), slot, round.slot(slot).0 + late + u64::from(on_its_way))
        })
    }

    #[test]
    fn an_overrun_that_is_less_than_the_jitter_is_noticed_and_one_trim_ends_it() {
        let mut trimming = trimming();
        assert_eq!(told_at(0, &trimming), None);
        assert!(told_at(7000, &trimming).is_some_and(|slot| slot < 80));
        trimming.trim(1);
        assert_eq!(told_at(7000, &trimming), None);
    }

    #[test]
    fn a_turn_that_nobody_answers_goes_back_to_its_slow_start() {
        let (round, mut trimming) = (round(), trimming());
        let checks = Vec::from_iter((0..90).filter_map(|slot| trimming.sent(&round, slot)));
        let (last, asked) = checks.split_last().unwrap();
        assert!(*last == Check::StartSlowly && asked.len() == MOST_UNANSWERED as usize, "{checks:?}");
    }

    #[test]
    fn a_turn_ends_once_it_has_given_up_over_half_of_each_spell() {
        let mut trimming = trimming();
        let states = [(); 3].map(|()| {
            trimming.trim(1);
            (trimming.is_sharing(), trimming.has_failed())
        });
        assert_eq!(states, [(false, false), (true, false), (true, true)]);
    }
}
