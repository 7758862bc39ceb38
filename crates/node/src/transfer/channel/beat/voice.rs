//! When a boat takes each step of the election, and how many ballots it sends in it. A silence holds few
//! frames, so a neighbourhood as a whole aims at a fixed number, however crowded it is.

use super::schedule::{STEPS, Schedule};
use crate::io::Io;

/// Ballots that a neighbourhood sends in a roll call. In between, each boat sends one.
const FEWEST_CALLS: f64 = 36.0;
const MOST_CALLS: f64 = 90.0;
/// In a later step: from all the boats whose needs have changed, and from all that have news of the beat.
const CHANGED_NEEDS: f64 = 22.0;
const BEAT_NEWS: f64 = 2.0;
const MAX_BALLOTS: f64 = 3.0;
/// A timer this late, in microseconds, has missed its silence.
const TOO_LATE: u64 = 1500;

/// Moments are on the beat's clock.
#[derive(Default)]
pub(super) struct Voice {
    next_step: Option<(usize, u64)>,
    /// Latest first.
    ballots: Vec<u64>,
}

/// Why a boat would speak in a step after the roll call.
pub(super) struct Reasons {
    /// How many ballots the election calls for, on average.
    pub election: f64,
    pub needs_changed: bool,
    pub beat_is_news: bool,
}

impl Voice {
    /// Picks a moment in the first step from `first` on that is still to come.
    pub fn await_step(&mut self, io: &mut Io, schedule: &Schedule, now: u64, first: usize) {
        let open = |step| Some((step, schedule.step(step).filter(|span| span.start > now)?));
        self.next_step =
            (first..STEPS).find_map(open).map(|(step, span)| (step, io.rng.u64(span.start..=span.end)));
    }

    pub fn step_due(&self, now: u64) -> Option<usize> {
        self.next_step.filter(|&(_, at)| now >= at).map(|(step, _)| step)
    }

    /// Takes the step that is due. `crowd` is the number of neighbours.
    pub fn take_step(&mut self, io: &mut Io, schedule: &Schedule, now: u64, crowd: usize, reasons: &Reasons) {
        let (Some(step), crowd) = (self.step_due(now), crowd.max(1) as f64) else { return };
        let share = |reason, ballots: f64| if reason { (ballots / crowd).min(1.0) } else { 0.0 };
        let urge = match step {
            0 => crowd.clamp(FEWEST_CALLS, MOST_CALLS) / crowd,
            _ => share(reasons.needs_changed, CHANGED_NEEDS)
                .max(share(reasons.beat_is_news, BEAT_NEWS))
                .max(reasons.election),
        };
        if let Some(span) = schedule.step(step).filter(|span| now < span.end + TOO_LATE) {
            let count = (urge.min(MAX_BALLOTS) + io.rng.f64()) as usize;
            let repeats = std::iter::repeat_with(|| io.rng.u64(now..=span.end.max(now)));
            self.speak_at([now].into_iter().chain(repeats).take(count));
        }
        self.await_step(io, schedule, now, step + 1);
    }

    pub fn speak_at(&mut self, moments: impl Iterator<Item = u64>) {
        self.ballots = moments.collect();
        self.ballots.sort_by(|a, b| b.cmp(a));
    }

    /// Whether to send a ballot now.
    pub fn ballot_due(&mut self, now: u64) -> bool {
        self.ballots.pop_if(|at| now >= *at).is_some_and(|at| now < at + 2 * TOO_LATE)
    }

    pub fn deadline(&self) -> Option<u64> {
        self.next_step.map(|(_, at)| at).into_iter().chain(self.ballots.last().copied()).min()
    }
}
