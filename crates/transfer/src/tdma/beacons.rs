//! When a boat takes each step of the election, and when it sends its beacons. A control slot holds few frames, so a
//! neighbourhood as a whole aims at a fixed number, however crowded it is.

use driftnet_base::Rng;

use super::{round::Round, timers};

/// The most beacons that one boat sends in one step.
const MAX_BEACONS: f64 = 3.0;

/// All moments are on the schedule's clock.
#[derive(Default)]
pub(super) struct BeaconTimer {
    next_step: Option<(usize, u64)>,
    /// When to send each beacon, latest first.
    beacons: Vec<u64>,
}

impl BeaconTimer {
    /// Picks a moment in the first step from `first` on that is still to come.
    pub fn await_step(&mut self, rng: &mut Rng, round: &Round, now: u64, first: usize) {
        let next = round.steps().enumerate().skip(first).find(|(_, span)| span.start > now);
        self.next_step = next.map(|(step, span)| (step, rng.u64(span.start..=span.end)));
    }

    pub fn step_due(&self, now: u64) -> Option<usize> {
        self.next_step.filter(|&(_, at)| now >= at).map(|(step, _)| step)
    }

    /// Takes the step that is due, with so many `beacons` on average.
    pub fn take_step(&mut self, rng: &mut Rng, round: &Round, now: u64, step: usize, beacons: f64) {
        if let Some(span) = round.steps().nth(step).filter(|span| now < span.end + timers::STEP_OVERRUN_US) {
            let count = (beacons.min(MAX_BEACONS) + rng.f64()) as usize;
            let repeats = std::iter::repeat_with(|| rng.u64(now..=span.end.max(now)));
            self.send_at([now].into_iter().chain(repeats).take(count));
        }
        self.await_step(rng, round, now, step + 1);
    }

    pub fn send_at(&mut self, moments: impl Iterator<Item = u64>) {
        self.beacons = moments.collect();
        self.beacons.sort_by(|a, b| b.cmp(a));
    }

    /// Whether to send a beacon now.
    pub fn beacon_due(&mut self, now: u64) -> bool {
        self.beacons.pop_if(|at| now >= *at).is_some_and(|at| now < at + 2 * timers::STEP_OVERRUN_US)
    }

    pub fn deadline(&self) -> Option<u64> {
        self.next_step.map(|(_, at)| at).into_iter().chain(self.beacons.last().copied()).min()
    }
}
