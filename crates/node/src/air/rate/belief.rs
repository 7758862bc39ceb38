//! What a station takes its own radio's slowness to be, and how its listeners' words change that.
//!
//! ```text
//!             two listeners object
//!  settled ──────────────────────────▶ on trial: sends as if the slowest figure so far were true
//!     ▲                                    │
//!     └────────────────────────────────────┘
//!       listeners agree, and none objects for a while
//! ```
//!
//! A station that has not been timed begins on trial, as if its radio were twice as slow as its neighbours'. A slower figure
//! thus protects other traffic at once, and a quicker one counts only after honest listeners have had time to object.

use std::{cmp::Ordering, time::Duration};

use driftnet_base::{BoatId, Time, seconds};

use crate::wire::Slowness;

/// A figure lapses after this long with no symbol to bear it out.
const LIFETIME: Duration = seconds(600);
/// A trial lasts for at least this many marks, in which listeners are asked several times.
const TRIAL_MARKS: u8 = 24;
/// One listener's word waits this long for another's.
const WORD_LIFETIME: Duration = seconds(2);
/// With more neighbours than this, one listener's word changes nothing. With fewer it is believed up to a quarter of the rate.
const TOO_FEW_TO_VOTE: usize = 3;
const MOST_ON_ONE_WORD: Slowness = Slowness(8);

#[derive(Default)]
pub(super) struct Belief {
    pub settled: Slowness,
    lapses_at: Time,
    /// Whether listeners have borne that figure out. If not, it is the stated one or a neighbour's.
    is_timed: bool,
    trial: Option<Trial>,
    /// The last lone word that the radio is quicker than claimed, and the last that it is slower.
    words: [Option<Word>; 2],
}

struct Trial {
    claim: Slowness,
    slowest: Slowness,
    marks_left: u8,
    has_assent: bool,
}

#[derive(Clone, Copy)]
struct Word {
    from: BoatId,
    slowness: Slowness,
    until: Time,
}

impl Belief {
    /// The share of a spell's symbols that this station may send. It begins a trial if it has not been timed.
    pub fn share_of_a_spell(&mut self) -> f64 {
        if !self.is_timed && self.trial.is_none() {
            self.try_out(self.settled, self.settled.doubled());
        }
        self.settled.factor() / self.feared().factor()
    }

    /// The slowest figure that may be true.
    fn feared(&self) -> Slowness {
        self.trial.as_ref().map_or(self.settled, |trial| trial.slowest)
    }

    /// Whether listeners should be given much to time.
    pub fn is_in_doubt(&self, now: Time) -> bool {
        self.trial.is_some() || self.words.iter().flatten().any(|word| now < word.until)
    }

    /// The figure that listeners have borne out, unless it is being tried again.
    pub fn timed(&self) -> Option<Slowness> {
        Some(self.settled).filter(|&it| self.is_timed && self.claim() >= it)
    }

    pub fn claim(&self) -> Slowness {
        self.trial.as_ref().map_or(self.settled, |trial| trial.claim)
    }

    /// Call for each mark. Returns whether the claim is still on trial.
    pub fn count_a_mark(&mut self) -> bool {
        self.trial.iter_mut().for_each(|trial| trial.marks_left = trial.marks_left.saturating_sub(1));
        if let Some(trial) = self.trial.take_if(|trial| trial.marks_left == 0 && trial.has_assent) {
            (self.settled, self.is_timed) = (trial.claim, true);
        }
        self.trial.is_some()
    }

    /// A listener has timed this station, which has so many `neighbours`.
    pub fn hear(&mut self, now: Time, from: BoatId, slowness: Slowness, neighbours: usize) {
        let (claim, slowness) = (self.claim(), slowness.min(Slowness::MOST));
        let side = match slowness.cmp(&claim) {
            Ordering::Equal => return self.trial.iter_mut().for_each(|trial| trial.has_assent = true),
            order => usize::from(order == Ordering::Greater),
        };
        let earlier = self.words[side].replace(Word { from, slowness, until: now + WORD_LIFETIME });
        let second = earlier.filter(|word| word.from != from && now < word.until).map(|word| word.slowness);
        let alone = if slowness > claim { slowness.min(MOST_ON_ONE_WORD).max(claim) } else { slowness };
        if let Some(second) =
            second.or(Some(alone).filter(|&it| it != claim && neighbours <= TOO_FEW_TO_VOTE))
        {
            let milder = if slowness > claim { slowness.min(second) } else { slowness.max(second) };
            self.try_out(milder, milder);
        }
    }

    /// This station has found a neighbour's radio to be so slow. Radios tend to fall back together.
    pub fn learn_from_a_neighbour(&mut self, now: Time, slowness: Slowness) {
        if !self.is_timed {
            (self.settled, self.lapses_at, self.trial) = (slowness, now + LIFETIME, None);
        } else if slowness > self.claim() {
            self.try_out(self.claim(), slowness);
        }
    }

    /// Call for each symbol that this station sends, and each mark of a neighbour that is as slow.
    pub fn keep(&mut self, now: Time) {
        self.lapses_at = now + LIFETIME;
    }

    pub fn review(&mut self, now: Time) {
        if now >= self.lapses_at {
            *self = Self::default();
        }
    }

    fn try_out(&mut self, claim: Slowness, feared: Slowness) {
        let slowest = self.feared().max(feared);
        self.trial = Some(Trial { claim, slowest, marks_left: TRIAL_MARKS, has_assent: false });
        self.words = [None; 2];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = Time(0);
    const CROWD: usize = 10;

    /// Sends a trial's worth of symbols, each with a mark. Returns the share that may then go.
    fn send(belief: &mut Belief) -> f64 {
        for _ in 0..TRIAL_MARKS {
            belief.share_of_a_spell();
            belief.count_a_mark();
        }
        belief.share_of_a_spell()
    }

    fn say(belief: &mut Belief, boats: &[u16], slowness: u8) {
        boats.iter().for_each(|&boat| belief.hear(NOW, BoatId(boat), Slowness(slowness), CROWD));
    }

    fn timed_at(slowness: u8) -> Belief {
        let mut belief = Belief::default();
        send(&mut belief);
        say(&mut belief, &[1, 2, 3], slowness);
        send(&mut belief);
        assert_eq!(belief.timed(), Some(Slowness(slowness)));
        belief
    }

    #[test]
    fn a_station_that_nobody_times_sends_half_of_its_symbols() {
        assert_eq!([Belief::default(), timed_at(0)].map(|mut it| send(&mut it)), [0.5, 1.0]);
    }

    #[test]
    fn two_listeners_slow_a_sender_at_once_and_one_never_does() {
        let mut belief = timed_at(0);
        say(&mut belief, &[1, 1, 1], 20);
        assert_eq!(send(&mut belief), 1.0);
        say(&mut belief, &[2], 4);
        assert_eq!(belief.share_of_a_spell(), 0.5);
    }

    #[test]
    fn false_word_of_a_quicker_radio_takes_no_air_if_others_object_in_time() {
        let mut belief = timed_at(4);
        for _ in 0..10 {
            say(&mut belief, &[7, 8, 9], 0);
            (1..TRIAL_MARKS).for_each(|_| _ = belief.count_a_mark());
            assert_eq!(belief.settled, Slowness(4));
            say(&mut belief, &[1, 2], 4);
        }
    }

    #[test]
    fn a_figure_lapses_when_no_symbol_bears_it_out() {
        let mut belief = timed_at(4);
        belief.review(NOW + LIFETIME);
        assert_eq!((belief.settled, belief.timed()), (Slowness::NONE, None));
    }
}
